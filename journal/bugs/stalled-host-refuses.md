# A cell host that had been stalled refused calls, though it was idle

**Found by** the [rebuild](../not-taken/one-queue.md#stalled-hosts), on small virtual machines.

**Cause.** A call has 100 ms for its first turn. A host that did not run for that long found the time over, and refused the calls as if their tenant had used up its CPU.

**Fix.** A running host notices the end of a wait within a slice. If it is over 5 ms late, it takes 25 ms to catch up before it refuses anything. So does one that gave
turns for less than a quarter of a call's wait, as when the front takes the cores to copy another tenant's bodies. A call is spared again until the host has worked for 12 ms since it
came, but only while it has more time left than it has lost, and not if its tenant was overloaded already.

**What failed.** At first any wait that had ended long ago counted as a stall. But the start of an overload shortens waits, which moves their ends into the past.
The scheduler's tests caught that.

**Cost.** After a stall, a refusal can come 25 ms later. On a starved host, it can come halfway to the deadline.

**Tests.** `a_host_that_was_stalled_serves_the_calls_that_waited_for_it`, `a_starved_host_refuses_no_call_for_which_it_has_not_had_the_time` and `an_idle_host_that_was_stalled_runs_a_call_that_has_time_left`.
`the_passage_of_a_large_body_to_its_host_is_no_wait` relied on the refusal, and now gives both of its calls a deadline that leaves no time to catch up.
