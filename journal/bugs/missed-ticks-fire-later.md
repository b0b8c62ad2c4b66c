# Ticks that were reported as missed fire later

**Found by** a review of the promises, and shown by an independent tester of the core. All clocks jumped an hour ahead, and the hour's ticks were reported as `too_late`. The clocks were set right, and those ticks fired.
None ran twice, but they stayed counted as missed.

**Cause.** A jump ahead looks like an outage, so the report is due. A rewind bars only the stretches in which ticks were claimed.

**Fix, of the count.** A rewind takes the ticks that are due again out of `missed`. We had thought that this cannot be exact, as a schedule keeps only its last 16 events. But it needs no events: those ticks are
the ones that the schedule has passed outside the barred stretches, and none of them can have fired. A rewind is a new kind of log entry for that, and stored ones apply as they did.

**Open.** Whoever read the report before the rewind has seen ticks as missed that then fire. When it is made, nothing tells a wrong jump from an outage or from clocks that are put right, so the report is due.
It could only stay true if those ticks were barred. That would stop all schedules for as long as the jump was, which may be years, and is worse. The `rewound` event says from when on reports are void.
A tick in a barred stretch is counted once more when it is passed over as `clock_set_back`.

**Tests.** `ticks_that_are_due_again_after_a_rewind_no_longer_count_as_missed`, and the two after it. `a_tick_that_was_reported_as_missed_never_fires` is expected to fail.
