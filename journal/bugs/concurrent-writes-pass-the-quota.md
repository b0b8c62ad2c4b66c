# Key-value writes that come together pass the storage quota (open)

**Found by** an independent tester of the fixes for quotas. With room for 30 values of 500 KB in three shards, 24 writers stored up to 13 more, and 60 writers up to 19. One writer stored none.

**Cause.** A write uses its shard's [portion](storage-quota-per-shard.md) only when it is applied. All that reach the leader before then, or that waited for the same standing, go into the log. Only the whole quota stops them there.

**Not tried.** A leader could count a write's size when it proposes it. It does not know then whether the write adds anything, so writes that only replace a value would wait in line too. Earlier changes to that line
[held up replays](light-tenants-keys-refused.md). `concurrent_calls` bounds the excess.

**Test.** `writes_that_come_together_stop_at_what_the_quota_leaves` is an expected failure.
