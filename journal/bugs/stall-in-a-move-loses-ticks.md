# A stall during a move or a stop, or a long one, still lost ticks

**Found by** an independent audit of the fixes for schedules. A leader's disk stalled for 7 s while a node joined, or while it got SIGTERM. Its due ticks never ran.
A stall of over 30 s did the same.

**Cause.** The former leader held its successor off until its own disk had told it which ticks it had claimed. A move ended that, a stop did not wait for it,
and it could not go on for ever, since those schedules stood still meanwhile.

**Fix.** The state remembers which part of the index each recent leader's last claim took. A leader whose term ends with a claim on its way gives that claim
back whole, by its name, which takes no disk. It drops its scheduler in the same step, so it can never fire those ticks. A new leader that inherits claims begins no
handover in its first lease, because a node whose disk hangs learns of no heir.

**What cannot be had.** A leader that dies between its claim's commit and its guest's start loses the tick as `lease_lost`. Its successor sees the same log whether or not
the guest had started, and a further entry before the start would only move that gap. Closing it means firing some ticks twice.

**Cost.** One more small row is written for each claim. A move may begin 2 s later after a change of leader.

**Tests.** Those in the simulator's `scenarios/clocks/tests.rs`, and `a_claim_is_given_back_whole_and_once_and_takes_no_other_leaders_tick_with_it`.
