# A canary that hung on some calls passed

**Found by** a reading of the manual, which told users to look at status 499 themselves.

**How it showed.** Clients gave up on the calls that hung, and `stats --canary` exited 0.

**Cause.** Only a call's holder knows its side, so one that is given up or lost has none. Without `--canary`, such calls even counted as good.

**Fix.** Stats have `at_worst`, in which all those calls are failed and slow. The command exits 5 if that breaks a limit.

**Rejected.** Ignoring calls that were given up sooner than the canary's p99. One slow wake would then hide every hang.

**Cost.** A small canary of a service whose clients often hang up gets exit 5, as the stable side's hang-ups count against it.

**Test.** `a_canary_gets_no_verdict_while_calls_that_were_given_up_may_be_its_own`.

**A tester of the fix** had a canary hang after the head of a stream. Those hang-ups now count too. Endless streams always end so, and their services need `--allow-hang-ups`.
