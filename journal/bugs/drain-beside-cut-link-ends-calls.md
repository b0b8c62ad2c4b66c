# With one link down, a drain ends the drained node's running calls

**Found by** an independent tester of the operator's tools.

**How it showed.** Of four nodes, n1 and n2 cannot reach each other. 48 calls of 10 s begin at n2, and n2 is drained. The command exits with 0, and 12 calls get `lease_lost`. The cut or the drain alone fails none.

**Cause.** By reading: n1 comes to lead the successor of n2's shard, and a lingering lease is renewed only by a direct message to that leader (`shard/lease/holder.rs`).

**Fix.** Calls in flight need no later route, so they need no leader. They go on while a quorum of the successor's replicas answers.

**Test.** `a_drain_beside_a_cut_link_ends_no_call` in the simulator.
