# After a slow upload, a timeout was overrun by the body's way to its holder

**Found by** an independent audit of [the fix for slow bodies](slow-body-overruns-timeout.md), with no fault. A client took 2.2 s to send 4 MB, and under a `timeout` of 3 s had its answer after 6.5 s.

**Cause.** An entry stopped asking for the timeout 2 s after a call's arrival, which is when its head came. So it never asked about this one.

**Fix.** The 2 s count from the dispatch. No holder chooses a generation before then, so the replicas still remember every timeout that the call may have.

**Cost.** The usual questions, also for calls that were uploaded slowly.

**Test.** `a_timeout_holds_while_a_request_that_was_uploaded_slowly_is_on_its_way`, in the simulator.
