# A member that had answered a greeting late was named as silent

**Found by** a fresh seed of the simulator's `activity`, one of 65.

**How it showed.** In a cluster of 25 with one frozen node, the sums of activity named a healthy member as silent too, and lacked its calls.

**Cause.** A greeting had taken almost 4 s to reach it. Its answer brought a fresh status, so the next request did not greet it. But a member is present only for 4 s
from the stamp that it last echoed, and that ran out while the request waited for the frozen node.

**Fix.** A request also greets a member whose echo is older than a lease.

**Cost.** One more greeting in that case.

**Test.** `a_member_that_has_just_answered_an_old_greeting_is_not_named_as_silent` in the simulator.
