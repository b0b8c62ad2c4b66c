# A key that began during a backup outlives its retention after the restore

**Found by** an independent audit of [the fix for expired keys](expired-key-lost-after-recovery.md), which caused it. With a retention of 2 s and a timeout of 5 min, 45 of 539 keys got `lease_lost` 15 s after a restore, where they should have run as new.

**Cause.** The note beside a key's writes lasts for the service's timeout beyond the retention, as it cannot know when the call ended. It bars the key if the ledger's kept log lacks the key's claim. A backup's last pass brings such a key's record, but the log counts as kept only up to its first pass. A key whose record a recovery really lost is barred for as long.

**Fix.** Each page of keys says how far its leader had come, and the backup keeps the least of those points for each shard in a row. A claim up to that point counts as
kept. A write does not, as only keys are read again. If the shard was recovered between two pages, the row vouches for nothing.

**What cannot be fixed.** Where a recovery really lost the record, nothing that is left says when the call ended. It may have run until its timeout, and its client was promised
the outcome for the retention from then on. A shorter bar would run such a key twice. A second note at the end of the call would cost a commit, and could be lost as well.

**Cost.** A row of about 25 bytes in each shard for each restore. A backup from before this fix lacks it, and bars those keys as before.

**Tests.** `a_key_that_began_during_a_backup_is_new_after_its_retention` in the simulator, and `a_restored_ledger_has_had_the_claims_that_all_its_pages_of_keys_reached`.
`a_key_whose_claim_was_lost_is_new_after_its_retention` is expected to fail, for the case of a recovery.
