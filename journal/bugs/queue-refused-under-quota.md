# Writes were refused under a quota that the tenant never neared

**Found by** an independent audit of the fix for storage quotas, before that was released. One client set a value of 100 KB through one node and deleted it through another.
Two thirds of the writes got `quota_exceeded` under a quota of 5 MB.

**Cause.** Each node books what its own calls add or free. Growth was now reported at once, and freed room only after seconds, so the sum passed the quota.

**Fix.** A large change is reported at once, in either direction.

**Test.** `tenants::what_one_node_adds_and_another_frees_does_not_fill_the_quota`.
