# After an outage, one tenant's backlog held up all other schedules

**Found by** a tester who checked records of real nodes against the promises.

**How it showed.** 6,400 schedules for every 10 s had a jitter of an hour. After an outage of an hour, another tenant's first firing came 22 to 44 s late, and its ticks were missed.

**Cause.** There were two. A claim missed in one step only the ticks that were older than grace and jitter together, though the jitter ends at the next tick. So the last hour's ticks were missed one at a time.
And each successor took its place in the index by its old due time, ahead of all that was due now. The second needs no jitter: a backlog with a grace of an hour did the same.

**Fix.** A claim misses exactly the ticks whose grace is over. A tick that is late already is placed at the time of the last claim, so a schedule with a backlog gets one turn in each round.

**Cost.** The shard's timeline keeps that time.

**Tests.** `one_claim_misses_exactly_the_ticks_whose_grace_is_over_whatever_the_jitter` and `a_backlog_within_its_grace_takes_turns_with_ticks_that_are_due_now`.

**Formats.** Claims, rewinds and resumptions are new kinds of entry in store format 6. Until an upgrade from 0.4.0 is confirmed, leaders log the old kinds, which keep this bug.
