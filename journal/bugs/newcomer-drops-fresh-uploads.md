# A new member with little room made healthy shards drop uploads after 15 s

**Found by** an independent audit.

**How it showed.** 70 s after they were acknowledged, 9 of 12 uploads were gone.

**Cause.** A node chose one retention for all shards, by whether any group that it voted in had room. A newcomer votes in none.

**Fix.** The retention is chosen for each shard, and a learner never shortens it. The wait for uploads is shortened only if no shard that the node follows takes any.

**Test.** `a_newcomer_that_is_short_of_room_makes_no_shard_drop_fresh_uploads` in the simulator.

**Found later.** A short node that was cut off took the replicas that it did not hear for short too, and its 15 s were applied when its link came back. They now count as having room. `a_replica_that_is_short_of_room_and_cut_off_makes_no_shard_drop_fresh_uploads` shows that.
