# Keys that a tenant's restore still answered wrongly

**Found by** a tester of [the first fix](tenant-restore-breaks-keys.md), on real processes.

| Showed as | Cause | Fix |
|---|---|---|
| A key that answered `lease_lost` after one restore replayed its success after the next, if that brought outcomes along | Only a ledger's answer was held against the writes that were taken back, and the backup's reader took the stored record | The reader judges each record by the same function |
| A keyed write through the control API answered `committed` again, with the store empty | Its receipt outlasts the erasure, and does not say when it was made | Once a service has been restored, each such write leaves a mark with the epoch of its data. A receipt without the present mark answers `lease_lost`. |

Erasing the receipts would have made a write that the backup has a second time, and their number has no bound that fits one entry.

**Cost.** One more read for a keyed write of the API, and one more row of ten minutes in the 60 days after a restore. A write from just before the backup also answers `lease_lost`, though it was kept.

**Open.**

- A restored outcome names only its own service as written. If a later restore takes a callee further back, the key still replays. It needs the point at which each callee's restore began, which only a service that is being filled can tell.
- In another cluster, a key with credentials, or a job's key from a client, gets `key_reused`. The credentials' hash takes the old `secrets.key`, and cannot be made anew without them. Nothing runs twice.

**Tests.** `a_key_that_one_restore_has_lost_stays_lost_after_the_next` and `an_owners_write_is_not_replayed_once_a_restore_may_have_taken_it_back`.
`a_restored_key_is_lost_once_its_callee_goes_back_further` and `a_key_with_credentials_replays_in_another_cluster` are expected to fail.
