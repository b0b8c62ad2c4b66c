# A burst at a node that knew no quota ran whole

**Found by** an independent audit that tried the known issues.

**How it showed.** Under `concurrent_calls = 2`, 200 calls in one write to a node that had not seen the tenant lately all ran at once. Five were promised.

**Cause.** A node that had not asked yet went by the standing of a tenant with no quotas.

**Fix.** Unless the node has asked within 10 s, calls beyond the fifth wait for the answer, for at most 100 ms. They do not wait for a leader that is silent.

**Cost.** Those calls of a tenant's first burst on a node wait one round trip, also if it has no quota.

**Test.** The simulator's scenario `quotas` sends such a burst.
