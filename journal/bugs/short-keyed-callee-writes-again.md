# After a recovery, a callee with a short-lived key writes again

**Found by** an independent audit of [the fix for callees without keys](unkeyed-callee-writes-again.md). A caller's record was lost 40 s after its call. Its callee had a key with a retention of 2 s.
Of 60 keys, 30 ran again and wrote twice. A callee that gets a new key in each run does the same with any retention.

**Cause.** A callee with a key inherits no claim. Its writes leave only its own, which is right for that key and says nothing of the caller's.

**Open.** No fix was built, for lack of time. Each write would have to leave a claim for every caller above it that has a key, up to nine, where a log entry has room for one.
A longer life for the callee's own claim does not help: its ledger has had that claim, so the key has expired and is new.

**Test.** `a_callee_that_gets_a_new_key_in_each_run_writes_again_as_nothing_is_left_to_tell` shows it.
