# A replica that was catching up took calls, and their writes timed out

**Found by** an independent audit of the protocols. A node that had missed 90 MB of writes started behind a link of 50 Mbit/s. It said
that it was not ready, yet its peers forwarded calls to it. About 40 of 590 ended as `outcome_unavailable`.

**Cause.** A node offered each shard for which it had a route lease, and a lease needs only the last change of a route. The leaders' answers
share a connection with the entries that it has missed, and waited behind them for over 5 s.
[The fix of readiness](ready-while-behind.md) had kept only the balancer away.

**Fix.** While any of its logs is behind, a node offers no shard, if each of its groups has another replica that is ready. That covers
forwarded calls, its own clients' calls and firings, and also a snapshot and a link that cannot keep up.

[Answers also waited behind entries](answers-wait-behind-entries.md) in the 3 s before a node counts as behind.

**Cost.** The other replicas take its calls until it has caught up. The check is in each turn that polls the groups.

**Test.** `a_replica_that_is_catching_up_leaves_calls_to_the_others` in the simulator.
