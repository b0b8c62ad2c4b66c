# A call with a key gets `deadline_exceeded` before its deadline (a stated limit)

**Found by** an independent audit of the core. With a `timeout` of 200 ms, a guest that needs 165 ms always succeeded without a key. With one it always failed after 153 ms, for good.

**Cause.** The guest is stopped 50 ms early, or by a quarter of a shorter time, so that its timeout can be recorded by the deadline. No page said so.

**What was tried.** First the guest ran until the deadline, and the recording had the 20 ms for which an entry waits beyond it. Then an entry with a fast clock gave up a call of 2 s before
its timeout was recorded, and said `outcome_unavailable` with no fault. The scenario `resize` showed it. The entry cannot wait much longer, as it must answer within 50 ms of the deadline.
Then the margin was only what clocks may differ by, a thirty-second of the time. That cured the audit's case, but one of 24 seeds of `resize` still had an `undecided` answer, to a duplicate
of a call that ended near its deadline. Its cause was not traced. Both were undone.

**Test.** `a_key_takes_50_ms_from_its_guest`, in the simulator, holds the stated limit.
