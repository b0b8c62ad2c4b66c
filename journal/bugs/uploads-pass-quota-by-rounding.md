# Uploads passed a storage quota by up to 64 KiB for each shard

**Found by** an independent audit of the operator's tools. On seven nodes, 170 small outcomes and then serial uploads stored 1.14 MB under a quota of 1 MB.

**Cause.** A shard tells its total in whole steps of 64 KiB, so the book lacks the rest. An upload was admitted with no census while the estimate had room.

**Fix.** Only a census admits a deploy or an upload to the last 128 KiB for each shard. That also covers what nodes have yet to report of small key-value writes.

**Cost.** Such a request needs all shards to be up. On 400 shards that holds for the last 52 MB of a quota.

**Test.** `outcomes_that_are_too_small_to_be_reported_take_room_from_an_upload`.
