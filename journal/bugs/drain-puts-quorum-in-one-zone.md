# One unfit member made a drain put every quorum into one zone

**Found by** a tester of the fixes for short disks. The only member of a zone was removed while its successor's disk was short. Losing one other zone then stopped 20 of 20 sites.

**Cause.** Both of the planner's ways around unfit members work out the spread as if those were gone, and two zones allow a quorum in one. For short disks this was our regression. For absent members 0.4.0 has it too.

**Fix.** Neither way is taken if the group outlives any zone now and would not afterwards. The drain waits, and names the member.

**Test.** `plan::tests::a_drain_puts_no_quorum_into_one_zone_for_want_of_a_fit_member`, which failed without the fix.
