# On slow disks, a candidate gave up elections that it had won

**Found by** the simulator, when another change moved a fixed seed. With syncs of 400 ms, a move left calls with keys `undecided` in 17 seeds of 30. With syncs of 1 s, a leader's death ended calls at the other nodes.

**Cause.** A candidate waited 600 ms for votes, from its own sync. A voter's sync can wait behind another write, so its vote came after 900 ms. By then the candidate had begun the next election. In the trace a successor took three terms and 5 s to get a leader.
This had been put down to the number of syncs in a move, and keys were made to wait longer.

**Fix.** A candidate waits longer by the delay that a quorum of its group [announces](../health.md), if that is over 40 ms.

**Cost.** A vote that is truly split takes that much longer.

**Open.** In one of those 30 seeds, a call now loses its lease instead. A successor's first lease has had no grant, so nobody extends it, and it lapsed 1.5 s after that successor's election.
The test checks leases in its first seed only, as it did before. An expected failure would rest on one seed, which any change can move.

**Tests.** `a_move_on_slow_disks_leaves_no_key_undecided`, now with 30 seeds, and `an_election_on_slow_disks_ends_within_the_extension_of_leases`. Both were expected to fail.
