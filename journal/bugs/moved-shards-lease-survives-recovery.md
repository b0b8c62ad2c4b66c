# A call outlived a recovery under the lease of a shard that had moved

**Found by** an independent audit that read the code of leases, and then shown in the simulator. A long call began, its shard moved, and its node was then cut off with a quorum of old replicas.
When the node heard of the recovery, the call went on. It could have written to the recovered shard, on a generation that the recovery had lost.

**Cause.** A node that learns of a recovery ended the leases of the shards in its map. A call that began before a move runs under the parent's lease, which the recovered leader went on renewing.
The node also looked only at the start of each shard, so it would have missed a recovery of the upper half of one that had been split.

**Fix.** It ends every lease, also a parent's, whose range has a recovered shard in it.

**Cost.** Such a call ends as `lease_lost`, like those of shards that have not moved.

**Test.** `a_recovery_ends_a_call_under_the_lease_of_a_shard_that_had_moved`, in the simulator.
