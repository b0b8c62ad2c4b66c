# After a recovery, a key that has just expired does not run

**Found by** an independent audit of [the fix for keys after a recovery](recover-runs-key-twice.md). That fix caused it. With a retention of 2 s and a timeout of 5 minutes, keys that were used again 30 s later got `lease_lost`, though the recovery had lost nothing.

**Cause.** A write's claim outlives the key's record by the service's timeout and 6 s. A claim without a record is taken for a lost record.

The opposite happened too. A ledger without a leader ages nothing, so after a long outage a record outlived its claim. Its success became `lease_lost`, though the write was there.

**Fix.** A missing row cannot say whether it expired or was lost, so no verdict rests on one now. Each restore or recovery records where the log that it went on from ended
(`state/stretches.rs`), and each answer of a leader names its point in the log. A claim keeps the point at which its key was claimed, and a record keeps the points of its writes.
A key is lost only if a shard does not hold such a point.

**What we rejected.** Shorter claims only narrow the window, since the two shards' clocks stand still at different times. A marker for each expired key has the same flaw, and doubles the rows.
Comparing a shard's clock is wrong for a survivor whose last entries were never committed.

**Cost.** One new command in the log, and a row of about 25 bytes in each shard for each restore or recovery. Each answer of a leader has about 6 more bytes, and 20 after a recovery.
A key's later writes no longer rewrite its claim.

**Tests.** `a_key_that_had_expired_before_a_recovery_is_new`, `a_key_keeps_its_success_if_its_ledger_was_down_for_longer_than_its_retention` and
`a_key_is_lost_exactly_if_half_of_it_is_whatever_its_shards_go_on_from`, in the simulator. `a_shard_holds_what_each_log_that_it_went_on_from_had`, in the core.
