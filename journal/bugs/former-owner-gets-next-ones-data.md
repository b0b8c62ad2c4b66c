# After a restore or a seed, a name's former owner had the next owner's data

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

**Beside silent shards,** as a tester of this fix found. While all shards that knew were silent, the deleted tenant could deploy a new service. That generation was above the floor, so the erasure took it for the next owner's and spared it.
And what the operator gave a name that seemed free was erased with the former owner: a tenant, which was mended first, but also uploads, deploys, and the tokens and quotas of a tenant that `resume` had created.

| Option | Verdict |
|---|---|
| Sparing nothing | It erases what the operator has deployed for the next owner. |
| Refusing only uploads, deploys and domains | The first plan. But a rollback or a new secret also makes a generation, whose number is the recovery's time. The erasure spares its audit entry, and raises the shard's floor to it, so that shard's ledger would refuse the keys of the next owner's services. This comes from reading the erasure. |
| Refusing at the leader, from its memory | No new entry, but the repeat of a change that was made would be refused, and not replayed. |
| **A shard that has not heard all others makes no generation** | Chosen. It also takes no upload, no domain, and no order for a name without a row. So every generation above the floor is the next owner's, as the erasure assumes. |

The price is that no tenant of a recovered shard can deploy or roll back while another shard stays down after that recovery. Calls go on.
A stored entry must apply as it did, so the rule holds only behind a new form of `StandingsRefreshed`, which marks its row.

**Tests.** `a_former_owner_does_not_come_back_beside_the_next_ones_services` and those around it in `sim/scenarios/recovery/copies.rs`. `an_erasure_that_has_begun_in_format_6_is_held_against_every_order_that_would_revive` and `a_shard_that_takes_a_deletion_over_acknowledges_nothing_that_it_will_erase` in the state.
For silent shards: `a_deleted_tenant_adds_nothing_while_a_shard_that_could_tell_of_that_is_silent` and `no_tenant_is_created_while_a_shard_that_may_know_of_its_deletion_is_silent`.
