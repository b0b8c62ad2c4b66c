# A count outlasts a storage quota that is lifted and set again

**Open. Found by** an independent audit of [the basis of a count](count-outlasts-recovery.md). A deploy's count waited 6 s for a paused shard. Meanwhile the quota of 10 MB was lifted, the tenant stored 8 MB,
and the quota was set again. The tenant then came to 17.6 MB.

**Cause.** Without a quota on storage, a book does not follow growth. A count's basis says only whether there is such a quota, so it is the same before and after. The count is taken, and lacks what
was stored in the shards that it had already read. All of this must happen within the 10 s that a count has, and the next count corrects it.

**Not tried.** The basis needs a number that grows at each lifting. That is a new field in the book's stored row, and stored entries must apply as they did. It was found too late to test such a change.

**Test.** `a_count_during_which_the_quota_on_storage_was_lifted_is_not_taken`, in the core, is expected to fail.
