# Shards that had been idle passed a storage quota by up to half

**Found by** the author of the [fix for storage quotas](storage-quota-per-shard.md). In the simulator, two shards of three took some outcomes, the third filled the quota, and the two went on. That stored 82 items where 60 fit.

**Cause.** Each shard kept up to its portion unreported for seconds, and used the rest of that portion under a standing from before the others had grown.

**Fix.** With a quota on storage, each 64 KiB of growth is reported at once, and makes the node ask for a new standing. Neither holds a call up.

**What that left.** An idle shard went by its last standing until that answer has come, which in the simulator is one or two items. Asking first would add a round trip to nearly every call with a key of a quiet tenant.

**What we tried.** A claim waited for a new standing if the last was over 100 ms old. In six runs that stored 0 to 3 items too many, where it was 2 to 4. A leader that knows
no quota does not ask, and it forgets one after an idle minute. We then let every claim wait for a fresh standing, which left 1 to 2 items. That puts the tenant's shard
on the path of all quiet tenants' keys, also of those with no quota, and `a_leader_that_is_heard_and_whose_appends_cannot_pass_gives_way` failed. We kept neither.

**A later fix.** A tenant is counted as soon as it becomes full, and each leader that the count reaches asks for a new standing. So an idle shard knows before its next call, and nothing is added to a call's path.
Every count did that at first, and a deploy's count then set off a second one.

**Cost.** One small commit and one read at the tenant's shard for each 64 KiB that a tenant with a quota adds or frees. A node has at most one of each under way.

**Tests.** `a_shard_that_was_idle_passes_the_quota_by_two_items_at_most` and `a_shard_that_was_idle_stops_at_the_quota`.
