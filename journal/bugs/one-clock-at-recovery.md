# One wrong clock at a recovery repeated ticks, or stopped all schedules

**Found by** an independent audit of clocks. Two of five nodes survived, and `cluster recover` ran on the one with a wrong clock.
With it 30 s behind, 42 ticks ran twice. With it a day ahead, no schedule fired for a day, also after it was set right.

**Cause.** The operator's clock and the replicas' counted as two witnesses, but one machine can be both. Two readings that
disagree give a range and no time, and the resumption took an end of that range.

**Fix.** `WallTime::agreed` is now the one rule for the present. It wants readings within a second of each other, lets the last
readings of silent nodes break a tie, and otherwise gives a reason. A resumption and a rewind wait for it, and nothing is claimed
meanwhile.

**Not chosen.** Barring up to the later reading, which is safe but turns every clock that is behind into one that is ahead.

**Cost.** Schedules wait while clocks disagree and none can be outvoted. The leader logs that.

**Tests.** `wall::tests::one_wrong_clock_is_outvoted_or_disputed_and_never_believed`, and the scenarios `stale-survivor` and
`restores`, which now also run the command on the wrong machine.

**Later.** A deploy that came directly after the clock was set right was refused, on readings from before it. A change now waits 3 s for
the clocks to agree. Half a second failed 1 of 60 seeds of `wrong-clock`, and 2 s was too little under `libfaketime`, whose cache delays a correction by up to that long.
