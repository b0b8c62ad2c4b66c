# A node forgot a removal that it had seen

**Found by** an independent audit of the fixes of recovery, while writing another script.

**How it showed.** Six seconds after a removal, a killed node came back with the map from before it. A recovery from that node made the
removed machine a member again.

**Cause.** A map that ended no group was written up to a second late, and without a sync, because it can be learned again. A recovery has
nobody to learn it from.

**Fix.** Every write of the map is synced, and a change of who is a member is written at once.

**Cost.** One sync for each change of the map, at most one a second but for changes of members.

**Test.** `a_node_that_knew_of_a_removal_still_does_after_a_power_cut`.
