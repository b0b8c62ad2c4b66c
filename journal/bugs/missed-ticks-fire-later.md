# Ticks that were reported as missed fire later

**Found by** a review of the promises, and shown by an independent tester of the core. All clocks jumped an hour ahead, and the hour's ticks were reported as `too_late`. The clocks were set right, and those ticks fired.
None ran twice.

**Cause.** A jump ahead looks like an outage, so the report is due. A rewind bars only the stretches in which ticks were claimed.

**Open.** Barring the others too would stop all schedules for as long as the jump was, which may be years. That is worse. Taking the report back does not help whoever has read it, and
it cannot be exact: a schedule keeps only its last 16 events, so it does not know how many of the ticks after the rewind's time it had counted as missed. The `rewound` event says from when on reports are void.

**Test.** `a_tick_that_was_reported_as_missed_never_fires` is expected to fail.
