# A restore forgets which keys a recovery tore

**Found by** an independent tester of [the fix for keys after a recovery](recover-runs-key-twice.md). A cluster was recovered with loss, backed up and restored. Of 96 keys, 17 wrote twice, and 35 replayed a success whose write was gone.

**Cause, by reading.** A restored cluster is in the default era, in which nothing is compared. The verdict on a key is not stored.

**Open.** Nothing has been tried, and it has no test yet. A restored cluster would need an era of its own.
