# After a recovery, a callee without a key writes again

**Found by** reading [the fix for keys after a recovery](recover-runs-key-twice.md), and then shown in the simulator. A recovery loses a key's record, and keeps what its guest's callee wrote.
The guest itself had written nothing. The key runs again, and so does the callee.

**Cause.** Only a guest's own writes leave a claim, and a new key is compared only with its own service's shard.

**Open.** Nothing that is left of the key says which services it called. We worked through two ways, and built neither:

- A claim in the caller's shard before each first call costs a commit, and that shard can lose it just as the ledger did.
- A claim beside the callee's write is found only when the second run writes. By then the caller has run again, and it may record the callee's error as its own response.
  The callee's shard also cannot tell a lost key from one that has expired, so it would refuse sound writes.

A callee with a key of its own is safe.

**Test.** `a_callee_without_a_key_does_not_write_again_for_a_key_whose_record_was_lost` is expected to fail.
