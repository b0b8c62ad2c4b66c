# A replica that was far behind said ready

**Found by** an independent audit of the protocols.

**How it showed.** A node that had missed 100 MB of writes was ready 0.8 s after its start. The next node was then stopped, as the docs
say, and every write to the shard failed.

**Cause.** Readiness asked for a whole disk and a route lease. A lease needs only the last change of a route, which writes and outcomes
do not move.

**Fix.** Heartbeats now say how far the leader has committed, as appends do. After a start, or 2 s without a leader, a replica is ready
once it has applied that far and its log is within a second of the leader's. It stops being ready if its log falls 3 s behind. That
covers the root, a thaw, a healed partition and a snapshot, and no leader hands over to such a node. Only the log counts after the first
round: if slow applies did, an overload could make all nodes unready at once.

**Cost.** A node is ready later, and one that cannot keep up with its leader leaves its balancer.

**Tests.** `a_node_is_not_ready_before_it_has_the_entries_and_the_code_that_it_missed` in the simulator.
`a_replica_is_level_only_near_a_leader_that_moves_on` in the core.
