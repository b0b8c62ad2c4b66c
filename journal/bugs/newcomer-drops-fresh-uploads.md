# A new member with little room made healthy shards drop uploads after 15 s

**Found by** an independent audit.

**How it showed.** 70 s after they were acknowledged, 9 of 12 uploads were gone.

**Cause.** A node chose one retention for all shards, by whether any group that it voted in had room. A newcomer votes in none.

**Fix.** The retention is chosen for each shard, and a learner never shortens it. The wait for uploads is shortened only if no shard that the node follows takes any.

**Test.** `a_newcomer_that_is_short_of_room_makes_no_shard_drop_fresh_uploads` in the simulator.
