# A leader's answers waited behind its entries

**Found by** reading, during [the fix for a replica that catches up](lagging-replica-takes-calls.md). In the simulator, a follower behind a link of 1 MB/s got a burst
of 8 MB of entries. All ten calls with keys that it took in the next second were `undecided`. Nothing is lost, and their keys stay new.

**Cause.** Answers to asks share a connection with appends. A node takes no calls once it counts as behind, but that takes 3 s. The entries of a shard that it only copies do not count.

**Fix.** A follower that is behind [gets only what it has taken lately](../fair-shards.md#followers), so an answer waits about a second at most.

**Not taken.** On the lane for calls, large answers would hold up other tenants' calls. Small answers alone cannot move either: the leader's word that it lacks an ask
must follow any answer, or [repeats flood the link](repeated-asks-flood-link.md). A fifth lane would take one more connection for each pair of nodes, and would not
help a holder whose own asks wait behind the entries of a shard that it leads. It was not built. This is one case of [large outcomes starving small ones](large-outcomes-starve-keys.md).

**Test.** `calls_succeed_at_a_follower_that_gets_a_burst_of_entries`, in the simulator's `scenarios/narrow.rs`.
