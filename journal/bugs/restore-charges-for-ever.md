# A restore charged a tenant for outcomes that were not there

**Found by** an independent audit of the operator's tools.

**How it showed.** Keyed calls with large answers ran during a backup. After the restore, and after they had all expired, megabytes
were still charged, and an upload within the quota was refused.

**Cause.** Replacing an outcome by `lease_lost` changed the service's usage, but bypassed the tenant's total.

**Fix.** Those rows go through `Charged`, like all others of a restore. A cluster that was restored before keeps its wrong total until
its shards split or it is restored again.

**Cost.** None.

**Test.** `a_restored_tenant_is_charged_the_same_whichever_pass_found_its_key`. Our first test wanted a total of zero at the end, and got that without the fix too.
