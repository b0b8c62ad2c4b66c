# One unfit member made a drain put every quorum into one zone

**Found by** a tester of the fixes for short disks. The only member of a zone was removed while its successor's disk was short. Losing one other zone then stopped 20 of 20 sites.

**Cause.** Both of the planner's ways around unfit members work out the spread as if those were gone, and two zones allow a quorum in one. For short disks this was our regression. For absent members 0.4.0 has it too.

**Fix.** The way around short disks is not taken if the group outlives any zone now, could go on doing so, and would not afterwards. The drain waits, and names the member.

**What failed.** At first a drain also waited where the last member of a zone was removed, so that waiting could not help. The simulator showed that.

**Open.** The same rule for absent members failed `a_removal_does_not_wait_for_a_silent_member_to_take_its_place`. The manual promises both a wait of at most 30 s and the spread over zones, and this case can have only one of them.

**Test.** `plan::tests::a_drain_puts_no_quorum_into_one_zone_for_want_of_room`, which failed without the fix, and the expected failure after it.
