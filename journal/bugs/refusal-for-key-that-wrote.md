# After a recovery, a key that had written is refused with `executed: no`

**Found by** an independent audit of [the fix for keys after a recovery](recover-runs-key-twice.md). Keys whose records were lost were sent again while the cells were busy. All 17 got a recorded `overloaded`. A client then takes a new key, and writes twice.

**Cause.** A claim that carries a refusal is recorded at once, and so is a withdrawal at the deadline. Neither is compared with the service's shard (`asks/vouching.rs`).

**Fix.** Until a node knows that the service's shard has no claims of another era, it sends each claim without its refusal, and a withdrawal leaves the key new.
The cells still refuse the call, but only after the key is vouched for. The refusal is dropped as the claim is sent, so that this also holds for one that was made before the recovery.

**Cost.** For that time, which is about one retention, a refusal takes two commits in place of one.

**Tests.** `a_key_that_has_written_is_not_refused_for_busy_cells` and `a_key_that_has_written_is_not_recorded_as_never_started`, in the simulator.
