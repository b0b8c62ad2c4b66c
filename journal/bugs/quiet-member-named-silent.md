# A healthy member was named as silent, and its log lines were left out

**Found by** a sweep of fresh seeds of the simulator's `activity`, in about one seed of twenty-five.

**How it showed.** In a cluster of 25 with no fault, a page of logs named one member as silent. The sums of activity, the cluster's status and an upload greet members in the same way.

**Cause.** Such a request greets the members that are quiet, and waits for those that are not present. One that was present only from an earlier exchange was not waited for.
If that presence ended during the wait, and its answer came after the others', it counted as absent.

**Fix.** A request that waits at all goes on once every member that it greeted or found present is present.

**Cost.** A member that has just died can make such a request take its whole wait of 400 ms.

**Test.** `a_member_that_falls_quiet_while_others_are_greeted_is_not_named_as_silent` in the simulator.
