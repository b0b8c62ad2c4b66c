# In a flood, some HTTP/2 connections were read a few requests at a time

**Found by** an independent tester of overload.

**How it showed.** At 400,000 calls a second over 256 connections, 0.3% of the answers came up to 3 s late, all on about 20 connections. That had been taken for a limit of the machine.

**Cause.** A read took no more than was left of hyper's buffer. Early refusals give hyper nothing, so a rest of 200 bytes stayed so. A connection that was late had all its calls refused early, and never recovered.

**Fix.** Over HTTP/2 the reader has a buffer of its own, on the stack. The screen copied those bytes anyway.

**Test.** `refusals_come_in_batches_however_little_is_left_of_hypers_buffer`.

**Open.** On a starved machine, 0.6.0 still answered up to 0.1% of such a flood late, and [more than 0.5.0 did](../release-checks.md#the-scripts-of-earlier-bugs). That is not traced, and has no test.
