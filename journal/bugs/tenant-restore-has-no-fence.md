# `tenant restore` overwrote acknowledged writes, and took what was not its own

**Found by** testers of 0.6.0, on real processes.

| What they did | What they saw |
|---|---|
| A deploy during a restore | Calls ran on half of the data, and the restore then overwrote their writes |
| Two restores | The first went on writing into the service that the second had finished |
| A backup during a restore | It was later restored as whole, and took no call |
| No `--replace`, for a deleted service | Its newer history and secrets were erased |
| More than 64 granted and former stores | The data was erased, and no run could finish |
| `--without-secrets`, for top-level code that needs one | That service and all after it stayed away |
| A name given away while the command read | The new owner got the code, the data and the secrets |
| A domain that another tenant had by then | That one lost it, with its certificate |
| A quota that had been lifted | It was set again |
| A bucket, and no `--key` | No signature was checked |
| Jobs in the backup | None came back |

**Cause.** The restore was a series of ordinary requests, and only a route's prefix marked it. No write named the restore that it belonged to, and the command guessed what the shard should have decided.

**Fix.** [Three fenced steps](../service-life.md). The first checks the tenant's ownership. A domain is bound only if it is free, and only for a service that had none. Quotas are set only for a tenant that the command has made.
Without a key, the running cluster must have signed a bucket's backup. `--key-is-lost` is new, since a backup whose key is gone could otherwise no longer be used.

**Left.** Uploads precede the first step and name no ownership. If the name changes hands just then, its next owner is charged for an upload that no generation names, until that is collected.
If the command is killed after it has made a tenant, the quotas that could have refused its services are not set. The next run prints them.

**Cost.** `POST S/restore` has a new body and two further paths. A restored service has two generations. See also the design's costs.

**Tests.** `backup::tenant::rivals`, `backup::tenant::work`, and the scenario `service-restore` with the planted bugs `DeployEndsRestore`, `AnyRestoreFinishes` and `FillAfterFinish`. `what_0_6_stored_has_its_state_its_hold_and_its_floor` opens a half-finished restore of 0.6.0.
