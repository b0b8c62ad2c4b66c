# `cluster upgrade` waited for ever for a member that kept crashing

**Found by** a tester of the operator's tools.

**Cause.** Its 30 s began again at each change between silent and not ready.

**Fix.** The times add up for each member.

**Test.** `a_member_that_crashes_again_and_again_is_not_awaited_without_end`.
