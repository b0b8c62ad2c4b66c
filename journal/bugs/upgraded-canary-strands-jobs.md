# After an upgrade, a canary that alone had `[jobs]` took jobs that never started

**Found by** a tester, on a node that went from 0.6.0 to this release during a rollout.

**Cause.** Senders now count a canary's `[jobs]`. But the shard keeps the old rule for a generation that 0.6.0 made, so that stored entries apply as they did. Its queue had no settings, and claimed nothing.

**Fix.** A send that names the present generation gives a queue without settings those of that generation. 0.6.0 refused every such send, so no stored entry changes its effect.

**Test.** `a_canary_of_0_6_that_alone_has_jobs_runs_those_that_it_now_takes`.
