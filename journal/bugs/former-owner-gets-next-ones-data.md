# After a restore or a seed, a name's former owner had the next owner's data (partly open)

**Found by** a tester of the operator's tools. A name changed hands after the last backup, and its tenant's shard was seeded from that backup. The first owner's token then read the second one's data in 5 of 12 services. A backup during which the name changed hands did the same.

**Cause.** The tenant's own shard was taken to be right about everything, so it outbid the copies which said that a later deletion had ended. That lowered their floors, and both owners' generations counted as one tenant's.

**What failed.** The first fix let the tenant's shard take over any deletion that a copy showed to be finished. Another tester found these faults, and it was undone:

| Fault | Now |
|---|---|
| It erased a tenant that 0.4.0 had revived, and that was in use. Its guard looked for use in the audit trail, which has no calls, and which a reinstated token fooled. | Nothing guesses at use. Only an erasure of store format 6 counts, and any recovery that lost it came later, so 0.4.0 had no part in it. |
| The takeover used `Stage::Reopen`, in which a new deletion counts as a repeat | It has no stage. The shard gets the row that it would have had, and the usual spreading after a recovery erases what came back. |
| Recovered shards served before the deletion was in force | Each stops the tenant itself, before it serves |
| A second owner in mid-erasure let the first come back | An erasure counts from its first entry, and one that has not ended is resumed |

**Fix.** An erasure of format 6 leaves a row (`state/tenants/lasting.rs`). A shard with that row takes no order for an earlier owner, however late it answers. The tenant's own shard goes on from the latest such deletion.

**Not chosen.**

- Voiding only the former owner's tokens. Its services would still run, and could call the next owner's.
- Closing the next owner's services. That punishes the living tenant, in shards that lost nothing.
- Reviving unless a shard shows a next owner. That owner may have left only outcomes, log lines or uploads.

**Cost.** A recovery no longer brings back a tenant that another shard has begun to erase. If all shards that know of that are silent, the tenant runs until one answers, and is erased then, with what its services have written meanwhile.

**Deletions of format 5** look the same whether the name has a next owner, or 0.4.0 has revived the tenant, so they were outbid as before. Since 0.6.0 a [migration](../one-format.md) seals those that the tenant's own shard knows of.
If a restore or a recovery finds one that is not sealed, the tenant is suspended until the operator decides. The tests are in `sim/scenarios/recovery/copies/old_deletions.rs`, and one restores such a backup of the real 0.5.0.

**Open,** as a tester of this fix found. While all shards that know are silent, the deleted tenant can deploy a new service, if its token was reinstated or kept. That generation is above the floor, so the erasure takes it for the next owner's and spares it.
Two fixes were weighed, and neither was built. Sparing nothing would also erase what the operator has deployed for the next owner meanwhile. Refusing deploys until all shards have answered would stop every tenant of a recovered shard for as long as another is down.
`what_a_deleted_tenant_deploys_while_no_shard_tells_of_that_is_erased` is expected to fail.

**A regression,** from the same tester. A tenant came and went during a backup, and the only pool that knew of it started late after the restore. A new tenant of that name, created meanwhile, was erased in its place.
A shard now creates no tenant until all have answered it (`no_tenant_is_created_while_a_shard_that_may_know_of_its_deletion_is_silent`). A deploy by the operator creates no tenant, so that is still taken, and is lost if the backup caught the erasure midway.
The last tester found that `resume` creates such a tenant too, once it has had a call. Its token and quotas are then taken, and erased. That is open: `Order` needs the same guard, for a tenant that has no row.

**Tests.** `a_former_owner_does_not_come_back_beside_the_next_ones_services` and those around it in `sim/scenarios/recovery/copies.rs`. `an_erasure_that_has_begun_in_format_6_is_held_against_every_order_that_would_revive` and `a_shard_that_takes_a_deletion_over_acknowledges_nothing_that_it_will_erase` in the state.
