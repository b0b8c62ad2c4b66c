# Uploads of the same bytes each waited for a compile

**How it showed.** 128 tenants uploaded one new component at once to three nodes. Each node had its code after a second, and the slowest upload took 28 to 34 s.

**Cause.** Equal uploads shared a build only within a tenant, so that none waits in another's place in the queue. A queued build never looked again.

**Fix.** Each tenant still has its own place, and the first build that ends does for all. The others are dropped.

**Result.** In one run on real processes, the slowest of those uploads took 1.0 s.

**Test.** `an_upload_that_waits_for_a_compiler_takes_what_another_tenants_has_built`.
