# An upload that had given way starved beside quick ones

**Found by** a tester of the known bugs. It waited for 125 s while 497 later uploads passed it.

**Cause.** Every compiler went to the tenant with the least time. A job that gave way kept its time, and each newcomer had none. So did a job that started again with more memory, and a repair.

**Fix.** Time now decides only who gets the reserve. For the other compilers tenants stand in one line, and a newcomer joins at its end. Letting waiting pay time off would have passed the script too, but bounds the wait only by a constant that somebody must choose.

**Test.** `queue::tests::a_job_that_has_given_way_is_not_passed_by_every_newcomer` and `tenants_take_turns_with_jobs_that_are_too_large_for_the_reserve`. Both failed without the fix.
