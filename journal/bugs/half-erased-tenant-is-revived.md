# A recovery revived a half-erased tenant

**Found by** a tester of the fixes for recoveries. Calls got 200 from generation 3 where 99 had been live, and `torpor schedules` stopped two nodes, as a schedule had no row.

**Cause.** The new comparison of standings outbid every copy whose order was lost, also one that said `Deleting`. That gave up an erasure which removes the newest generations first.

**Fix.** Such a copy is not outbid, so its calls stay refused.

**Open.** Nothing finishes that erasure until the tenant is deleted again. By reading, an earlier order of the tenant still outbids the copy through `Progress::Outbid`. A shard should finish a begun erasure before it adopts another standing.

**Test.** `lifecycle::a_recovery_outbids_a_lost_suspension_but_no_erasure_that_may_have_begun`.
