# A recovery could lift a tenant's storage quota

**Found by** an independent audit of [the fix for low counts](upgrade-keeps-low-count.md), which caused it. After a recovery that left another shard down, a full tenant stored 28 MB more under a quota of 3 MB.

**Cause.** The recovery dropped the tenant's estimate, and calls took that for an empty tenant. No count can end while a shard is down, so each shard allowed the whole quota.
Any change of the tenant's quotas dropped the estimate too, and so did its first deploy after an upgrade.

**A sibling.** A recovery of another shard than the tenant's brought deleted services back, and the tenant kept its estimate. It reached 20 services under a quota of 10.

**Fix.** An estimate is kept, and marked as outdated. It then admits no change, but calls go by it. A book remembers an era. Whoever reads it in another one, for a change
or a count, first has it marked. So it does not matter which shard was recovered, and a restore is one more case.

**Left.** A tenant's first quota on storage has no estimate until all shards have answered.

**Cost.** After any recovery, the first deploy or upload of each tenant with a quota on services or storage takes one more commit, and needs all shards.
An estimate that is too high refuses calls until a count has ended. A book's row has two more fields.

**Tests.** The simulator's `quotas::losses`, and `a_book_from_before_an_upgrade_or_a_recovery_is_counted_again_and_holds_calls_until_then` in the core.
`a_first_quota_holds_while_a_shard_is_down` was expected to fail, and now passes.

**Review.** A developer who had not written the fix found its tests as strict. The core's test now tells the book of the era itself, and `quotas::losses` shows that a real recovery or restore does.
