# A key got a final `tenant_suspended` while its tenant was being deleted

**Found by** a record of calls under faults: a key got a `refusal`, and a later look found no outcome.

**A wrong guess.** We took the refusal for one that was never recorded. It was: a call that is already pinned ends through its ledger, whatever ends it. But nothing is replayed for a tenant that is being deleted, so no repeat could get it.

**Fix.** A holder leaves the key new and answers `undecided`, as it does for refusals after a recovery (`cannot_be_final`). Every run of the simulator and of the load tool now rejects a final `tenant_suspended` for a key.

**Siblings.** A final answer to a key is made only from a ledger's record (`CallRecord::into_reply`), and all others by `Reply::unrecorded`, which takes whether the call has a key. One caller passed `false` for any call: a callee with a key that stayed in doubt after a recovery got the failure `lease_lost`. It is now `undecided`.

**Test.** `a_deletion_refuses_no_key_for_good`.
