# A recovery can lift a tenant's storage quota

**Found by** an independent tester of [the fix for low counts](upgrade-keeps-low-count.md), which caused it. After a recovery that left another shard down, a full tenant stored 28 MB more under a quota of 3 MB.

**Cause.** By reading: the recovery forgets the tenant's estimate, and calls take that for an empty tenant. No count can end while a shard is down.

**A sibling.** A recovery of another shard than the tenant's brings deleted services back, and the tenant keeps its estimate. It reached 20 services under a quota of 10.

**Open.** No fix was tried, and no test shows it yet. One would keep the estimate for calls, and only mark it as needing a count.
