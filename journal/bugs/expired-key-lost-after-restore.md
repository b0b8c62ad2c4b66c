# A key that began during a backup outlives its retention after the restore

**Found by** an independent tester of [the fix for expired keys](expired-key-lost-after-recovery.md), which caused it. With a retention of 2 s and a timeout of 5 min, 45 of 539 keys got `lease_lost` 15 s after a restore, where they should have run as new.

**Cause.** The note beside a key's writes lasts for the service's timeout beyond the retention, as it cannot know when the call ended. It bars the key if the ledger's kept log lacks the key's claim. A backup's last pass brings such a key's record, but the log counts as kept only up to its first pass. A key whose record a recovery really lost is barred for as long.

**Open.** No fix was tried. One would store the last pass's position too, and judge claims by that. We keep the change that caused it: it ended wrong successes, and this errs toward not running a key again.

**Test.** `a_key_whose_claim_was_lost_is_new_after_its_retention`, an expected failure, shows the case of a recovery.
