# A clock that was briefly behind ran ticks from before a deploy

**Found by** a tester who checked records of real nodes against the promises.

**How it showed.** A clock was a day behind for 5 s. Once it was right again, a schedule that was 15 s old ran the 60 ticks of the hour before its deploy, and reported 1,380 as missed.

**Cause.** The rewind took the schedule back past its start, which its row did not keep. The correction then looked like an outage.

**Fix.** A rewind notes when the schedule was added. That is the date of its generation or, if that has left the history, the time before the first tick that it counted. When the clocks leap ahead by as much
as they were before that time, the schedule goes on from its start. It reports the ticks in between as `clock_set_back`.

**What failed.** The first fix reported only a `rewound` event. A tester of that fix showed that an outage, or one long firing, then dropped 30 of 37 ticks with no count. 0.4.0 ran them all.

**Not chosen.** A floor at the start silences a schedule that was deployed while the clocks were ahead. Skipping whenever the clocks have passed the start loses that schedule's ticks in a short outage.

**Open.** While the clocks are behind, nothing tells that from clocks that were ahead at the deploy. So ticks that come due meanwhile fire, or are counted as `clock_set_back` with their whole barred stretch.
And if the clocks really were ahead at the deploy, an outage as long as their error looks like the leap. Its ticks are reported, but do not run, also within their grace. That is worse than 0.4.0.
A clock that is put right in two steps still runs ticks from before the deploy. All three need the leader to log the leaps that it measures against its monotonic clock.

**Tests.** `clocks_that_were_behind_for_a_while_leave_no_ticks_from_before_a_schedule_was_added`, and the two after it for the opposite case. The first two hold expected failures.

**Formats.** Claims, rewinds and resumptions are new kinds of entry in store format 6. Until an upgrade from 0.4.0 is confirmed, leaders log the old kinds, which keep this bug.
