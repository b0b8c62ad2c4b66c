# One unfit member made a drain put every quorum into one zone

**Found by** a tester of the fixes for short disks. The only member of a zone was removed while its successor's disk was short. Losing one other zone then stopped 20 of 20 sites.

**Cause.** Both of the planner's ways around unfit members work out the spread as if those were gone, and two zones allow a quorum in one. For short disks this was our regression. For absent members 0.4.0 has it too.

**Fix.** One rule judges every way to mend a group. It does not go from outliving any zone to not doing so, while the members that stay lie in three zones. Silent, dead and
invited members count among those, and the operator can remove them. The same holds for machines, where no dead member is waited for. It moves anyway only
if its replicas in the zone that it gives up are gone themselves. The drain names the silent members.

**What failed.** At first a drain also waited where the last member of a zone was removed, so that waiting could not help. The simulator showed that.
The first rule covered only short disks, and lapsed while any replica restarted. Covering absent members would have put the loss off for five minutes, until they were marked dead.
The tester's silent member turned out to be only invited, which the planner did not count at all.
The second rule let any dead replica lift the wait, which a tester showed: `a_drain_gives_up_no_zone_because_a_replica_in_another_is_dead`.

**Cost.** A group that waits does not replace a dead replica meanwhile. The manual promised both a wait of at most 30 s and the spread over zones, and this case can have only one. It now has the spread.
`a_removal_does_not_wait_for_a_silent_member_to_take_its_place` had demanded a quorum in one zone. It now removes the last member of a zone, within the same time.
Two of the twelve seeds of `a_removal_ends_beside_a_stopped_member_and_a_new_one` had too. They now check that the zone is kept until the stopped member is removed.

**Tests.** In `plan::tests`, `a_drain_puts_no_quorum_into_one_zone_for_want_of_room` and the two after it, which all failed without the fix.
`a_removal_gives_up_no_zone_until_the_silent_member_of_that_zone_is_removed_too` in the simulator.
