# Key-value writes that come together pass the storage quota

**Found by** an independent audit of the fixes for quotas. With room for 30 values of 500 KB in three shards, 24 writers stored up to 13 more, and 60 writers up to 19. One writer stored none.

**Cause.** A write used its shard's [portion](storage-quota-per-shard.md) only when it was applied. All that reached the leader before then, or that waited for the same standing, went into the log. Only the whole quota stopped them there.

**Fix.** A leader counts what the writes in its log may add. Once that is over 64 KiB and over the rest of the portion, the next write waits for them.

**What failed.** A wait with no bound kept 60 writers within three values of the quota. But the leader cannot know whether a write only replaces a value. With 60 such writers near the quota the line
overflowed, and about one write in 1,500 was dropped until it timed out. So a write waits for 200 ms at most, and only while it has time and its line has room.

**What that left.** Writes whose wait had ended went on together. On an overloaded machine 60 writers stored 1 to 13 values too many, where it was 2 to 40.

**A later fix.** Such a write is logged with no room to grow. If it only replaces values, it is done. Otherwise it is rejected, and its holder sends it again as a new command,
which waits for its turn however long that takes. A write through the control API waits so at once. The leader cannot put the write back in line by itself: the rejection has a receipt, which a repeat would find.

**Left.** A writer's node reports the growth, so on slow disks a shard takes an item or two before its grant shows the last. In 12 seeds, 150 writers stored 2 to 6 values too many in three shards.

**Cost.** Near the quota, large writes that come together take up to 300 ms longer, and so can claims in line behind them. A write that a quota on storage refuses may be logged twice. A node that does not know a tenant's quota asks before it lets more than 64 KiB of writes into a log at once.

**Tests.** `writes_that_come_together_stop_at_what_the_quota_leaves` and `a_write_that_may_add_nothing_is_neither_held_for_long_nor_dropped`. For the later fix: `writes_that_waited_long_still_stop_at_what_the_quota_leaves`, and in the simulator `writes_that_come_together_on_slow_disks_fill_the_quota_and_stop_there`.

**Review.** A developer who had not written the fix found its test stricter than the one that it replaced: the same case allows one write in the log, where four were allowed. Neither applies the writes, so neither shows what is stored in the end.
