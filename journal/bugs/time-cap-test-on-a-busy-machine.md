# The test of the compiler's time cap failed on a busy machine

**Found by** running the cell's tests in a loop on crowded cores, where it failed in 3 of 10 runs.

**Cause.** The test's. The cap counts the time that a job is given to work. A compiler has a low priority, and one that has not had that time after four times
the cap is rightly answered with `overloaded`. The test took that for the verdict.

**Fix.** It asks again after that answer, as a client would, and wants the same verdict as before.

**Test.** `compiler::a_job_past_the_time_cap_fails_alone`.
