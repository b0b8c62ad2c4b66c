# A suspended tenant's outcomes were replayed after it had deleted their service

**Found by** a tester who read the resolver. The simulator then showed it.

**How it showed.** A suspended tenant deleted a service while calls for it kept coming. From then on, a repeat of an old key got its outcome, and not `tenant_suspended`.

**Cause.** Only a read of a route looks at the tenant's standing. A change that overtook such a read took its place, and went into the cache. A delete is the one change that a suspended tenant may make.

**Fix.** After a delete, the overtaken read is made again.

**Cost.** Calls that wait for a route at the moment of its deletion wait for one more read.

**Test.** `a_suspended_tenant_that_deletes_a_service_has_no_outcome_replayed`.
