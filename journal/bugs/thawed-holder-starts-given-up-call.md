# A holder that was briefly frozen starts a call that was given up

**Open.**

**Found by** random seeds, once the checker no longer let every guest start for a lease after its caller's answer.

**How it shows.** A holder or its cell host freezes for less than 2 s, and meanwhile its link to the entry breaks. The entry answers `lease_lost` when the call lease ends,
after 40 ms. The holder thaws and starts the guest before it reads that the call was abandoned. The guest writes nothing and sends nothing, but its log lines and usage count.

**Cause.** The call lease fences a guest's effects. Its start is fenced only by the 2 s for which a silent entry would wait.

**Tried.** Nothing in code. An entry that waits those 2 s after a broken link does not cover a dispatch that lies unread behind later envelopes. Fencing the start
by the call lease covers all, but each call that waits 40 ms for a cell or a wake would need a renewal first, and the cell host would have to learn of it.

**Test.** `a_holder_that_was_briefly_frozen_starts_no_call_that_was_given_up` in `sim/src/observer/abandoned.rs`, an expected failure. Other seeds pass such a start
only while the holder has not read of the abandonment.
