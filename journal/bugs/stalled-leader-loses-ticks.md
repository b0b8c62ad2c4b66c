# A stall of the leader's disk lost the ticks that were due

**Found by** an independent audit of the core. The disk stalled for 4.5 s around a tick, which got `lease_lost` and never ran.

**Cause.** The followers committed the claim, but the leader learns what it has claimed only by applying it. It handed over the
lead, and its successor gave the ticks up 2 s later, as nobody had renewed them.

**Fix.** A former leader returns each tick whose claim ran out before its guest had run, by `GiveBack`, and [a claim that it has not applied](stall-in-a-move-loses-ticks.md)
as a whole.

**What failed.** At first it only asked its successor to wait for its disk, for up to 30 s.

**Not chosen.** Renewing the claims of a whole term so that the old leader fires them, which would have to stay a fence through
splits.

**Cost.** Those ticks fire late.

**Tests.** The scenario `troubled-ticks`, and `a_tick_that_is_given_back_is_claimed_once_more`.
