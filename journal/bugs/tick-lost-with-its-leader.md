# A leader that dies just after it claims a tick loses it (a stated limit)

**Found by** an independent audit of schedules, beside [the stalls that lost ticks](stall-in-a-move-loses-ticks.md). The tick is recorded as `lease_lost`, and its guest never ran.

**Cause.** The claim has committed, and its leader dies before it has started the guest.

**Why no fix is possible.** The successor sees the same log, and hears the same from every live node, whether or not the guest had started on the dead one. If it fires the tick, some
ticks run twice, and each is promised to run at most once. Another entry just before the start only moves the gap, and so does a claim by the node that runs the guest.

**Test.** `a_tick_is_lost_with_a_leader_that_dies_as_it_claims_it`, in the simulator's `scenarios/clocks/inherited.rs`, holds the stated limit.
