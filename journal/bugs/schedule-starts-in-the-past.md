# A new schedule fired ticks from before its deploy

**Found by** an independent audit of clocks. With one clock ten minutes behind and another node down, a new schedule ran five
past ticks, and its generation was dated ten minutes early.

**Cause.** A change was dated with the time that a quorum had reached, which of two readings is the earlier.

**Fix.** It is dated by `WallTime::agreed`, where the last reading of the node that is down decides. With no such reading, a
change that may start a schedule is refused, and the refusal says why.

**Not chosen.** Starting at the later reading, which loses ticks when that clock is the wrong one.

**Cost.** In that last case rollbacks and promotions are refused also for services with no schedule, as the leader dates a change
before it reads the history.

**Tests.** `wall::tests::one_wrong_clock_is_outvoted_or_disputed_and_never_believed`, and the scenario `wrong-clock`.
