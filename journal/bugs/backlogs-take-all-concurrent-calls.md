# Backlogs in several services take all of `concurrent_calls`

**Found by** a tester of the core, with no fault. With a quota of 8, three nodes and six backlogs, 13 or 14 attempts ran at once in place of 6. Up to a quarter of a lone client's calls got `quota_exceeded`. One backlog keeps to 6.

**Cause.** Each node starts attempts in all of the room that it sees: three quarters of the quota, less its own calls and what the others held when it last asked (`room_for_attempts`). That answer may be 10 s old, so all leaders count the same free room.

**Open.** The tenant's leader would have to hand out the room for attempts as a part of each share, and a node start one only within a fresh part. That has not been built.

**Test.** `backlogs_under_several_leaders_leave_a_part_of_the_quota_to_callers` in the simulator is expected to fail.
