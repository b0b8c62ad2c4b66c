# Ticks that had run were reported as `too_late`

**Found by** an independent audit of members and clocks. All clocks went back ten minutes and were right again 9 s later. One `too_late` event then covered all ticks that had run, so whoever makes up for
missed ticks would run them twice. The same audit saw a rewind to before a schedule's start erase real misses from `missed`.

**Cause.** A claim looked only at a schedule's first late tick for a bar, and then ran across every barred stretch. And [a rewind](missed-ticks-fire-later.md) took every unbarred tick before the schedule's next one
out of the count, also those from before the schedule was added, which were never in it.

**Fix.** A `too_late` range ends before the next barred stretch, which is then reported as `clock_set_back`. A schedule's row keeps the earliest tick that a claim has passed over, and a rewind takes out none before it.
Stored claims apply as they did.

**Cost.** Six bytes in the row of a schedule that has missed a tick, and a further claim for each barred stretch that it passes. Ticks that an earlier build passed over stay counted after a rewind.

**Tests.** `ticks_that_fired_are_not_too_late_once_clocks_that_went_back_are_right` and the two after it.

**Formats.** The fix changes how `ClaimDue` applies, which no release has stored. An audit showed that a replica which catches up across it diverges if its log is from a development build, and not if it is from a release.
