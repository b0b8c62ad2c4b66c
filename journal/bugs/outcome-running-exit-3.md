# `torpor outcome` exited 3 while the call still ran

**Found by** an independent audit of the clients. A script that reads 3 as "it did not happen" takes a new key, and runs the call twice.

**Cause.** A read that stays unanswered is a refusal, and `outcome` passed that on.

**Fix.** `outcome` never exits 3. Whenever it cannot show an outcome for now, it exits 5.

**Cost.** None.

**Test.** `client::the_outcome_of_a_call_that_still_runs_is_unknown`.
