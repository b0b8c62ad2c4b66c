# After a recovery, a callee without a key writes again

**Found by** reading [the fix for keys after a recovery](recover-runs-key-twice.md), and then shown in the simulator. A recovery loses a key's record, and keeps what its guest's callee wrote.
The guest itself had written nothing. The key runs again, and so does the callee.

**Cause.** Only a guest's own writes leave a claim, and a new key is compared only with its own service's shard.

**Fix.** A callee without a key inherits a claim from its nearest caller that has one, and its writes leave that beside them (`call/host_calls/heritage.rs`). After a recovery or a restore, a caller
first asks the callee's shard for an earlier claim, and then the ledger whether it ever had that. If not, the callee does not start, and its caller ends as `lease_lost`. On ten real nodes, 30 of 60 keys had written twice, and now none does.

**Passed over.** A claim in the caller's shard before each first call costs a commit, and that shard can lose it just as the ledger did. Refusing the second write itself would let the callee run, and record its error as a response.

**What remains.** The key's own guest runs again up to that call, as nothing that is left of the key says which services it called. If the call comes from a callee, the guest sees that callee's `lease_lost`,
as it would that of a callee with a key.

**Cost.** Such a call carries about 120 more bytes. If the callee writes, its shard keeps two small rows for the key's retention, which the tenant is not charged for, and each write reads one more row.
After a recovery or a restore, each such call costs a read at the callee's leader until the earlier claims have expired, and gets `lease_lost` if that takes over 2 s.

**Tests.** `a_callee_without_a_key_does_not_write_again_for_a_key_whose_record_was_lost` and `nor_does_the_callee_of_such_a_callee` in the simulator. `a_key_that_had_expired_before_a_recovery_is_new` now has callees too.
