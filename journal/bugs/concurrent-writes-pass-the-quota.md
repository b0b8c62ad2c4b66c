# Key-value writes that come together pass the storage quota (partly open)

**Found by** an independent audit of the fixes for quotas. With room for 30 values of 500 KB in three shards, 24 writers stored up to 13 more, and 60 writers up to 19. One writer stored none.

**Cause.** A write used its shard's [portion](storage-quota-per-shard.md) only when it was applied. All that reached the leader before then, or that waited for the same standing, went into the log. Only the whole quota stopped them there.

**Fix.** A leader counts what the writes in its log may add. Once that is over 64 KiB and over the rest of the portion, the next write waits for them.

**What failed.** A wait with no bound kept 60 writers within three values of the quota. But the leader cannot know whether a write only replaces a value. With 60 such writers near the quota the line
overflowed, and about one write in 1,500 was dropped until it timed out. So a write waits for 200 ms at most, and only while it has time and its line has room.

**Left.** Writes whose wait has ended go on together. On an overloaded machine 60 writers stored 1 to 13 values too many, where it was 2 to 40.

**Cost.** Near the quota, large writes that come together take up to 300 ms longer, and so can claims in line behind them. A node that does not know a tenant's quota asks before it lets more than 64 KiB of writes into a log at once.

**Tests.** `writes_that_come_together_stop_at_what_the_quota_leaves` and `a_write_that_may_add_nothing_is_neither_held_for_long_nor_dropped`. `writes_that_waited_long_still_stop_at_what_the_quota_leaves` is an expected failure.

**Review.** A developer who had not written the fix found its test stricter than the one that it replaced: the same case allows one write in the log, where four were allowed. Neither applies the writes, so neither shows what is stored in the end.

**Considered later, and not built.** Logging a write whose wait has ended with no room to grow. It would refuse a small new key beside large writes that only replace values. The leader would have to put such a write back in line.
