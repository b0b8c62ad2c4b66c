# A count outlasts a storage quota that is lifted and set again

**Found by** an independent audit of [the basis of a count](count-outlasts-recovery.md). A deploy's count waited 6 s for a paused shard. Meanwhile the quota of 10 MB was lifted, the tenant stored 8 MB,
and the quota was set again. The tenant then came to 17.6 MB.

**Cause.** Without a quota on storage, a book does not follow growth. A count's basis says only whether there is such a quota, so it is the same before and after. The count is taken, and lacks what
was stored in the shards that it had already read. All of this must happen within the 10 s that a count has, and the next count corrects it.

**Fix.** The basis has a number that grows at each lifting, in the place of its flag, whose two values it encodes alike.
A first quota also starts an estimate at zero, so calls are held to it while a shard that is down keeps any count from ending.

**Test.** `a_count_during_which_the_quota_on_storage_was_lifted_is_not_taken` and `a_first_quota_holds_while_a_shard_is_down`.
