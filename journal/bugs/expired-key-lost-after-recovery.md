# After a recovery, a key that has just expired does not run

**Found by** an independent tester of [the fix for keys after a recovery](recover-runs-key-twice.md). That fix caused it. With a retention of 2 s and a timeout of 5 minutes, keys that were used again 30 s later got `lease_lost`, though the recovery had lost nothing.

**Cause, by reading.** A write's claim outlives the key's record by the service's timeout and 6 s. A claim without a record is taken for a lost record.

**Open.** Nothing has been tried, and it has no test yet. We kept the fix, since without it keys write twice.
