# Followers' longer logs could pass their part of a node's memory

**Found by** an independent audit of the core, by reading.

**Cause.** So that a lagging peer needs no snapshot after a change of leader, each follower kept up to four usual logs for it. A node leads about one shard and follows
many, so nine shards could take 144 MiB where the logs' part is 16.

**Fix.** All logs that a node follows may together be four usual logs too long. Those beyond that keep their usual length.

**Cost.** A peer that lags in many shards at once may need snapshots after a change of leader.

**Test.** `the_logs_that_a_node_follows_share_the_room_that_it_keeps_for_lagging_peers`.
