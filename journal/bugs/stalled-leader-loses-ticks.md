# A stall of the leader's disk lost the ticks that were due

**Found by** an independent tester of the core. The disk stalled for 4.5 s around a tick, which got `lease_lost` and never ran.

**Cause.** The followers committed the claim, but the leader learns what it has claimed only by applying it. It handed over the
lead, and its successor gave the ticks up 2 s later, as nobody had renewed them.

**Fix.** A deposed leader with a claim on its way renews `Claim::Unapplied`, during which the successor gives up no tick. A former
leader returns each tick whose claim ran out before its guest had run, by `GiveBack`. No guest runs on the first of these, so it
needs no fence.

**Not chosen.** Renewing the claims of a whole term so that the old leader fires them, which would have to stay a fence through
splits.

**Cost.** Ticks of a node that really died are recorded as lost later, if another former leader's disk hangs meanwhile. A disk
that hangs for over 30 s still costs the ticks of its last claim, and holds those schedules up for that long.

**Tests.** The scenario `troubled-ticks`, and `a_tick_that_is_given_back_is_claimed_once_more`.
