# The simulator did not judge guests on old replicas

**Found by** an independent review of checks that had been loosened.

**How it showed.** The scenario `recover` dropped all key-value operations of guests that ran among old replicas. No test asked that a
recovery is ever broken off.

**Fix.** What such guests do before their node hears of the recovery must be linearizable with all that came before the loss. After that, their
reads are judged with the recovered cluster's, and a write that succeeds is a failure. These checks found no bug in the system.

**What cannot be fixed.** An old majority that reaches no other member has no way to know, and serves its own state.

**Test.** `the_scenario_reaches_recoveries_that_are_broken_off_and_old_quorums_that_serve`.
