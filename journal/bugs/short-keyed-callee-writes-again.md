# After a recovery, a callee with a short-lived key writes again

**Found by** an independent audit of [the fix for callees without keys](unkeyed-callee-writes-again.md). A caller's record was lost 40 s after its call. Its callee had a key with a retention of 2 s.
Of 60 keys, 30 ran again and wrote twice. A callee that gets a new key in each run does the same with any retention.

**Cause.** A callee with a key inherits no claim. Its writes leave only its own, which is right for that key and says nothing of the caller's.

**Fix.** A callee inherits the claim of every caller above it that has a key, whether or not it has one itself, and each write leaves them all. A list of none or one has the bytes of the former option.
Until store format 6 is confirmed, a leader logs only the first. A longer life for the callee's own claim would not help: its ledger has had that claim, so the key has expired and is new.

**Cost.** Two rows for each further key above a write. A repeat is `lease_lost` also where the callee's own key would have replayed.

**Test.** `nor_does_a_callee_that_gets_a_new_key_in_each_run`, in the simulator.
