# After a hidden pause, a read missed a failed call's write that showed later

**Found by** the seed 44000100 of `hidden-pause`, as `NotLinearizable`. It was one of about 2,000, and was not tried on real processes.

**How it showed.** A leader was paused with its clock for 400 ms. A guest on another node sent it a write meanwhile, and its call got `deadline_exceeded`. A read that began after that failure did not see the write, and later reads did.

**Cause.** A node makes up for a pause in several leaps, one for each envelope that shows more of it. The first leap put the waiting reads behind a mark in the log. The write came after that, while the clock was still behind
its fence, and so went behind the mark. Later leaps moved only the reads that had no mark yet.

**Fix.** A read whose mark was in the log at a leap gets another mark. A mark commits only with a peer's fresh answer, which brings the last leap.

**Passed over.** Marking again whenever a write with an ended fence is in the log. On slow disks there always is one, and reads would starve.

**Cost.** One more commit for a read that waits through a leap.

**Test.** `a_read_goes_behind_a_write_that_is_taken_between_two_leaps`.
