# The test of the compiler's time cap failed on a busy machine

**Found by** running the cell's tests in a loop on crowded cores, where it failed in 3 of 10 runs.

**Cause.** The test's. The cap counts the time that a job is given to work. A compiler has a low priority, and one that has not had that time after four times
the cap is rightly answered with `overloaded`. The test took that for the verdict.

**Fix.** It asks again after that answer, as a client would, and wants the same verdict as before.

**Review.** A developer who had not written the change found the old test wrong, and the new one too loose: it also asked again for the small job that follows. A compiler that stayed stuck
after the cap would have passed, since giving a job up replaces it. That job must work at once again.

**Test.** `compiler::a_job_past_the_time_cap_fails_alone`.
