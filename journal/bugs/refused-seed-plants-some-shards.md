# `node seed` refused a damaged backup after it had planted some shards

**Found by** an independent tester of the operator's tools.

**How it showed.** It exited with 1. Seeding an earlier backup then left a mix of both, with no word of it.

**Cause.** It found damage only as it came to each shard.

**Fix.** It checks the whole backup first. Any failure after the first shard gives exit code 5, and names the backup.

**Cost.** The backup is read twice, and damage in a shard that is not needed refuses it too.

**Test.** `a_damaged_backup_seeds_no_shard`.
