# A restore forgets which keys a recovery tore

**Found by** an independent audit of [the fix for keys after a recovery](recover-runs-key-twice.md). A cluster was recovered with loss, backed up and restored. Of 96 keys, 17 wrote twice, and 35 replayed a success whose write was gone.

**Cause.** A restored cluster is in the default era, in which nothing is compared. The verdict on a key is not stored.

**Fix.** A restore draws a random number, and the new cluster begins in an era that has only that. So every key in the backup is from another era, and is compared.
The number travels in the unused half of the founding map's epoch, so no format changes. It does not help [backups of 0.3.0](old-backup-breaks-keys.md), whose keys and writes do not name each other.

**Cost.** A restored cluster makes the extra reads of a recovered one, until the restored keys have expired. The shards that it makes by moves and splits have numbers from 32,768.

**Test.** `keys_still_fit_their_writes_in_a_cluster_that_is_restored_from_a_recovered_one`, in the simulator.
