# Two tests of the load tool failed on a busy machine

**Found by** running them in a loop on crowded cores, where each failed in 1 of 5 runs.

**Cause.** The tests'. `torpor-bench waits` ended at the first refusal, which a starved node rightly gives. And a spinning guest needs 5 s of CPU within 30 s to reach its limit, or it ends at its deadline.

**Fix.** `waits` says how many calls were refused, and goes on. Any other failure still ends it. The second test plays its trace again while a call was refused or ran out of time, for up to two minutes, and wants the same outcomes as before.

**Tests.** `waits_times_starts_commands_and_calls` and `each_kind_of_guest_ends_as_it_should`.
