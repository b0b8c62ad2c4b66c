# A tenant could erase its own audit trail

**Found by** an independent audit that tried the known issues.

**How it showed.** A tenant's token made a deploy, and then a prune or 100 harmless changes. The deploy's entry was gone, and the prune left none.

**Cause.** An entry was deleted with its generation, which was the trail's only bound.

**Fix.** An entry outlives its generation by 90 days. In that time it counts as the tenant's storage, and toward what a full tenant may still change, so a
flood is refused and pushes nothing out. A prune that drops anything has an entry with its token. Entries of build 5cd6a74 apply as they did.

**Cost.** About 100 bytes of storage for each such entry. A shard that has any writes one small entry a minute, as it does for receipts.

**Test.** `neither_a_prune_nor_further_changes_push_an_audit_entry_out`.
