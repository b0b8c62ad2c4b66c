# After an upgrade or a restore, a tenant passed its quotas

**Found by** an independent audit of the operator's tools. A tenant had 8 MB of outcomes under a quota of 10 MB when its cluster was upgraded from 0.3.0. Uploads then took it to 17.9 MB.
Another made services during a backup, and had 30 under a quota of 20 after the restore.

**Cause.** Its book kept the old estimate, which left out outcomes and history, and nothing is counted until an estimate is full. A book that is restored or recovered can lack reports in the same way.

**Fix.** An estimate that no census of this build is behind admits no change, and the tenant's first calls have it counted. The same goes for one from before a restore or a recovery.
Our first version dropped those estimates, which [lifted the quota for calls](recovery-lifts-storage-quota.md).

**Cost.** After an upgrade, a restore or a recovery, the first deploy or upload of a tenant with a quota on services or storage needs all shards.

**Test.** `a_book_from_before_an_upgrade_or_a_recovery_is_counted_again_and_holds_calls_until_then`.
