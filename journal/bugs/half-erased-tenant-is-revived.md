# A recovery revived a half-erased tenant

**Found by** a tester of the fixes for recoveries. Calls got 200 from generation 3 where 99 had been live, and `torpor schedules` stopped two nodes, as a schedule had no row.

**Cause.** The tenant's own shard had lost the deletion, and outbid every copy, also one that said `Deleting`. That gave up an erasure which removes the newest generations first.

**What failed.** The first fix left such a copy alone. Nothing then finished the erasure, and a tenant with an earlier order still outbid it through `Progress::Outbid`.

**Fix.** The shard that has begun an erasure decides. Until that has ended, each order that would bring the tenant back takes the erasure one step further instead, and its sender repeats it.
So in each shard a tenant comes back whole or with nothing. An erasure that began in format 5 has left no row, but for a name's first owner the raised floor shows it.

An erasure of format 6 has since come to [end the tenant in all shards](former-owner-gets-next-ones-data.md), so this now serves those of format 5.

**Cost.** Such an erasure takes one step for each repeat of the order, so at most about 2.5 MB a second. The tenant's calls in that shard are refused meanwhile.

**Since 0.6.0** [no entry is written in format 5](../one-format.md). From the migration on, a raised floor also shows the erasure of a name's later owner: `no_owner_of_a_name_is_revived_half_erased`.

**Tests.** `a_tenant_is_revived_whole_or_else_once_its_erasure_has_ended` and `a_recovery_outbids_a_lost_suspension_and_a_lost_deletion`.
