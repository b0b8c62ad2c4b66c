# A name's next owner met the receipts of the last, or the lack of them

**Found by** three testers, with plain use. A script that set a tenant up again with the same keys had its put, quota, prune, domain, certificate, suspension and deletion acknowledged and not done.
The other way round, the operator's repeat of a secret and of a purge acted on the next owner's service.

**Cause.** Receipts knew only the tenant's name. The erasure kept one kind and removed the other.

**Fix.** A receipt has the number of its [ownership](../ownership.md), and the operator's receipts of changes leave a trace. Under another owner the request gets `key_reused`.

**Cost.** A script that sets a name up again within 24 hours needs new keys. Each key-value write, each change and each command about a tenant reads one more row.

**Tests.** `a_receipt_is_replayed_only_to_the_owner_that_it_was_made_for`. The scenario `next-owner` catches the planted bug `ErasureWithoutTraces`, which is the old erasure.
