# After a recovery, a key that had written is refused with `executed: no`

**Found by** an independent tester of [the fix for keys after a recovery](recover-runs-key-twice.md). Keys whose records were lost were sent again while the cells were busy. All 17 got a recorded `overloaded`. A client then takes a new key, and writes twice.

**Cause, by reading.** A claim that carries a refusal is recorded at once, and so is a withdrawal at the deadline. Neither is compared with the service's shard (`asks/vouching.rs`).

**Open.** Nothing has been tried, and it has no test yet. Until that shard has no claims of another era, neither should record anything.
