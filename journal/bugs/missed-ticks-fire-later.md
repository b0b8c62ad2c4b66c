# Ticks that were reported as missed fire later

**Found by** a review of the promises, and shown by an independent audit of the core. All clocks jumped an hour ahead, and the hour's ticks were reported as `too_late`. The clocks were set right, and those ticks fired.
None ran twice, but they stayed counted as missed.

**Cause.** A jump ahead looks like an outage, so the report is due. A rewind bars only the stretches in which ticks were claimed.

**Fix, of the count.** A rewind takes the ticks that are due again out of `missed`. We had thought that this cannot be exact, as a schedule keeps only its last 16 events. But it needs no events: those ticks are
the ones that the schedule has passed outside the barred stretches, and none of them can have fired. A rewind is a new kind of log entry for that, and stored ones apply as they did.

**Fix, of the events.** The `missed` event stayed beside the firings of its own ticks. A read now cuts each `too_late` event off at the earliest rewind after it. Doing that in the row would have
taken one more kind of log entry, and left the rows of earlier rewinds wrong. Once the checker held reads after a rewind to this too, one random seed of 400 showed the bug.

**What stays.** Whoever read the report before the rewind has seen ticks as missed that then fire, and promise 2 says so. When it is made, nothing tells a wrong jump from an outage, so the report is due.
It could only stay true if those ticks were barred. That would stop all schedules for as long as the jump was, which may be years, and is worse.
A tick in a barred stretch is counted once more when it is passed over as `clock_set_back`.

**Tests.** `a_tick_that_fires_after_all_is_no_longer_reported_as_missed`, `ticks_that_are_due_again_after_a_rewind_no_longer_count_as_missed`, and the two after it.
