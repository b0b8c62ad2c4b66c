# A short error of the clocks lost ticks that had never fired

**Found by** a tester who checked records of real nodes against the promises.

**How it showed.** All clocks were 70 s ahead for 3 s, and six hourly ticks that still waited for their jitter became `clock_set_back`. In another run, clocks went back to just before a tick that was `too_late`, and it stayed so.

**Cause.** A rewind barred the stretches in which any schedule of the shard had fired, for all of them. And only a distance of a minute from the last claim began a rewind.

**Fix.** At a rewind each schedule notes the ticks that its row proves unfired: from its next one up to what was barred before, where an earlier schedule of its name may have fired. No bar applies to those, except a restore's.
The shard also rewinds when its clocks are before the latest tick that it has called too late.

**Cost.** About 20 bytes in each schedule's row after a rewind.

**Tests.** `ticks_that_wait_outlast_two_rewinds_beside_a_schedule_that_has_fired_theirs` and `a_tick_that_clocks_leapt_over_fires_when_they_go_back_to_just_before_it`.
