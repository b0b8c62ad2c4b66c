# A name's next owner met the receipts of the last, or the lack of them

**Found by** three testers, with plain use. A script that set a tenant up again with the same keys had its put, quota, prune, domain, certificate, suspension and deletion acknowledged and not done.
The other way round, the operator's repeat of a secret and of a purge acted on the next owner's service.

**Cause.** Receipts knew only the tenant's name. The erasure kept one kind and removed the other.

**Fix.** A receipt has the number of its [ownership](../ownership.md), and the operator's receipts of changes leave a trace. Under another owner the request gets `key_reused`.

**Cost.** A script that sets a name up again within 24 hours needs new keys. Each key-value write, each change and each command about a tenant reads one more row.

**Tests.** `a_receipt_is_replayed_only_to_the_owner_that_it_was_made_for`. The scenario `next-owner` catches the planted bug `ErasureWithoutTraces`, which is the old erasure.

**A tester of the fix found four more, now mended.**

- During a deletion all of the tenant's own receipts were still replayed, so the next set-up's `PUT T` was dropped. Only the deletion's is now.
- The erasure voided every receipt under a domain's host name, also those of a living tenant. It now voids only the certificate's.
- A domain's receipt had a name that 0.4.0 does not find after `--back`. Until the format is confirmed it has the old name. No test in the project shows this one.
- A command that was paused between attempts dated each anew. All have the first one's date. No test in the project shows this one either.

**Left** by this fix. The first two were [mended later](next-owners-certificate-is-dropped.md), but for what that file says.

- A deletion before the upgrade is confirmed leaves no row, so its receipts act as in 0.4.0 until they end.
- A certificate's receipt is still replayed if its domain was removed before the deletion, and is not added again first.
- If a recovery loses a deletion in the tenant's own shard, the shards that kept it refuse the revived tenant's keys. It must be deleted again.
