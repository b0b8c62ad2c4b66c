# One broken link leaves a tenant half suspended

**Found by** an independent tester of the operator's tools.

**How it showed.** Of three nodes, n1 and n2 cannot reach each other, and n1 leads the tenant's shard. `tenant suspend` at n3 exits with 5, and 5 of 12 services go on answering until the link is mended. So it is with resuming.

**Cause.** Only the leader of the tenant's shard carries out an order, by direct requests to all other leaders (`control/tenants/order.rs`). By reading, deletions, counts of storage and the retirement of domains are alike.

**Fix.** Each step can be repeated. A leader that has orders or retirements, and has known no leader of some shard for a second, has all its replicas carry them out too.

**A later fix.** A count of storage falls to a node whose shard grows. If that could not reach another leader, a first quota never came to include what was stored before. A count that has taken a second
is now made by the replicas of the tenant's shard too. A deploy that must count still fails at such a node, with `shard_unavailable`, and works at another.

**Left.** An order or a count waits if no replica of the tenant's shard reaches all leaders. `known_issue_an_order_waits_while_no_replica_reaches_all_leaders` is expected to fail.

**Cost.** While a shard is down, every replica repeats an open order, and each count.

**Test.** `one_cut_link_stops_no_order` and `one_cut_link_holds_up_no_count`, in the simulator.

**Later.** [Detours](../detours.md) mended what was left, and its tests are plain ones.
