# `recover` gave up damaged code that still ran

**Found by** an independent audit of [the fix that keeps such code running](damaged-source-stops-sound-code.md). After a flipped bit in an engine's source and a recovery, five services of six answered only until the next collection had deleted their code.

**Cause.** A recovery had the rows forget all code of which no survivor had a whole copy.

**Fix.** It keeps the code that the survivor can still run.

**Cost.** During a recovery, a node reads what is left of each component that it could not get.

**Test.** `a_recovery_gives_up_no_damaged_code_that_still_runs`, with real processes.
