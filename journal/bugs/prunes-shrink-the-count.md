# Each deploy and prune made a tenant's count of bytes too low

**Found by** an independent audit of the operator's tools. After 120 deploys and prunes, uploads stored 12.4 MB under a quota of 10 MB.

**Cause.** An upload is booked by its size, and what a prune frees in steps of 64 KiB of the shard's total. The two need not cancel, and
nothing counted the shards until the estimate was full.

**Fix.** The book keeps what reports have freed since the last census. A deploy or an upload gets no room from that, and once the estimate
would be full without it, the shards are counted. So no rounding adds up unseen.

Exact reports would have cost traffic for every tenant with a keyed call. A remainder in the shard's rows would have changed how old entries apply.

**Cost.** A tenant that frees as much as its quota leaves is counted again, at most every 10 s. A deploy that needs such a count needs all shards.

**Test.** `room_that_a_census_saw_freed_is_not_freed_again_and_only_a_census_frees_it_for_a_deploy` in the core.
