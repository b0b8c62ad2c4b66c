# A count from before a recovery was taken for a new one

**Found by** the author of [the fix for quotas after a recovery](recovery-lifts-storage-quota.md), by reading. In the simulator, a deploy's count waited for one slow shard while two
recoveries met. The earlier one brought a service, and the tenant had two under a quota of one.

**Cause.** Another request had the book marked as outdated. The count then committed, and any count cleared that mark.

**A sibling.** A count that began under a quota on services alone did not see what was stored while it ran. If the tenant got a quota on storage before it ended, that
count became its estimate. It stored 18 items where 10 fit.

**Fix.** A count names its basis: the book's era, and whether it had a quota on storage. A book that has another by then takes nothing, and the count begins again.
The book decides, as the count's own node may learn of the recovery only after it has sent its result.

**What did not show it.** A single loss and its recovery. The silence, the plan and its confirmation took longer than the 10 s that a count has.

**Cost.** One more kind of log entry, and one more read of the book for each count. Nothing on the path of a call.

**Tests.** `a_count_during_which_two_recoveries_meet_is_made_again` and `a_count_that_began_before_the_quota_on_storage_is_made_again` in the simulator, and
`a_count_that_began_before_a_recovery_is_not_taken_for_a_new_one` in the core.
