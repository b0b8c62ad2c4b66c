# A backup turned earlier firings' successes into failures

**Found by** an independent audit of clocks. With one clock ten minutes behind and another node down, a restore showed
`lease_lost` for every firing of those minutes.

**Cause.** The backup's start was the earlier of two readings, and firings that ended after it are kept as lost.

**Fix.** A backup's times come from `WallTime::agreed`.

**Cost.** A backup is refused, with the reason, while clocks disagree and none can be outvoted.

**Tests.** `wall::tests::one_wrong_clock_is_outvoted_or_disputed_and_never_believed`, and the scenario `wrong-clock`.
