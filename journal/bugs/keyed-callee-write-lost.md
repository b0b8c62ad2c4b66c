# After a recovery, a caller replays a success whose callee's write is lost

**Found by** an independent tester of [the fix for keys after a recovery](recover-runs-key-twice.md). The callee had a key of its own. In two runs, 11 of 26 and 18 of 25 callers replayed such a success.

**Cause, by reading.** A record counts only its own guest's writes.

**Open.** Nothing has been tried, and it has no test yet. The record would have to name its callees. The guide had left out only callees without keys, and now leaves out all.
