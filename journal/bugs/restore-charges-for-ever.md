# A restore charged a tenant for outcomes that were not there

**Found by** an independent tester of the operator's tools.

**How it showed.** Keyed calls with large answers ran during a backup. After the restore, and after they had all expired, megabytes
were still charged, and an upload within the quota was refused.

**Cause.** Replacing an outcome by `lease_lost` changed the service's usage, but bypassed the tenant's total.

**Fix.** Those rows go through `Charged`, like all others of a restore. A cluster that was restored before keeps its wrong total until
its shards split or it is restored again.

**Cost.** None.

**Test.** `a_key_that_ends_during_a_backup_is_lost_even_if_it_expires_before_the_last_pass` ends with a total of zero.
