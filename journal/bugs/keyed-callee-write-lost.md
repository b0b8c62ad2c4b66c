# After a recovery, a caller replays a success whose callee's write is lost

**Found by** an independent audit of [the fix for keys after a recovery](recover-runs-key-twice.md). The callee had a key of its own. In two runs, 11 of 26 and 18 of 25 callers replayed such a success.

**Cause.** A record counts only its own guest's writes.

**Fix.** A callee's response brings the [points](expired-key-lost-after-recovery.md) of its writes to its caller, with or without a key, and the caller's record keeps them with its own.
Naming the callees' keys would not have done: they may expire long before the caller's, and many callees have none.

**Later.** If the caller's record is lost and only a callee wrote, the key is new. A callee without a key then [wrote again](unkeyed-callee-writes-again.md), until a later fix.
An audit of this fix showed that the writes of a callee that then failed are not counted. Its caller was told only that it may have run, so we corrected the page and not the rule.

**Cost.** About 15 bytes in a record for each service that was written to, and one read for each of those when a key from before a recovery is replayed. A record names at most 128 services.
A key that wrote to more gets `lease_lost` after any recovery or restore.

**Test.** `a_success_is_lost_with_the_write_of_its_callee`, in the simulator.

**Review.** The scenario `recover` now excuses a spared key's `lease_lost` for a callee's write too. A developer who had not written that found the old rule wrong, as it forbade the promised answer.
The new one excuses only a write to a shard that may lose, later than the newest value that it kept, and so is stricter for a guest's own writes. A planted bug that loses every key that wrote was caught within 16 seeds.
One that loses only keys whose callees wrote was not caught in over 70. The test above is what requires those keys to replay.
