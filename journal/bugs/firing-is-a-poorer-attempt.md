# A tick's first attempt was ended by other rules than its later ones

**Found by** testers of jobs.

| Case | What happened |
|---|---|
| The firing left a call unanswered, behind a broken link | The second attempt started at once, and that callee acted beside it for 1.1 s |
| It answered 429 with `Retry-After` | The header and the cause were dropped |
| It failed just after its tenant was suspended | It never got its other attempts |
| A hold refused it | Each such tick became a job, and all ran when the hold was lifted |

**Cause.** The state guessed from a firing's status and its tenant's standing what an attempt's `Verdict` says outright.

**Fix.** The leader makes a verdict of a firing's reply by the function that it uses for attempts, and records it with the firing. One function applies both. A tick that is lost with its node waits as a lost attempt does.

**Cost.** Two new commands. The old ones apply as they did (`state/src/legacy/firings.rs`). A lost tick's second attempt starts 2 s later.

**Left as it is.** A schedule's next tick waits for the last one's guest, and not for a call that this guest has left unanswered.

**Tests.** `schedules::attempts` in the state, and `a_firing_gives_its_job_its_pause_and_its_cause_and_a_hold_makes_no_job`.
