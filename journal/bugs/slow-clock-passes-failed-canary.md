# A slow clock let a failed canary pass

**Found by** a tester of tenants and the command, on real processes.

**How it showed.** `stats --canary --max-failed 1` exited 0 for a canary that had failed half of its calls, if it asked a node whose clock was 30 s behind.

**Cause.** That node turned the generation's time into an age by its own clock. The command also took the last hour of an older canary as all of it.

**Fix.** `made_unix_ms` counts every call of the generation, and its time only decides `partial`. The core works ages out by the median of the clocks that it hears, also for `since_unix_ms`.

**Cost.** A canary that is over an hour old gets no verdict without `--since`.

**Test.** `all_calls_of_a_generation_count_though_it_is_dated_after_them`.
