# After the loss of a zone, the removal of its nodes never ended

**Found by** an independent audit of the operator's tools. Of ten nodes, a zone of three was lost. The first removal ended, and the second waited for good.

**Cause.** With so many silent, none is marked dead. So the last of them still counted as a place for the zone's replica, and no replica is put on a silent node.
The same held up a drain beside one silent member that had no replica yet, until that was marked dead.

**Fix.** If no heir can be chosen for a group with a member that is told to go, the root plans as if those were dead that have been silent for 30 s and
hold none of it. Other groups stay as they are, so the brake still does its job.

**Cost.** Such a group may have fewer replicas than it will have once the silent ones are back. It [gives up no zone](drain-puts-quorum-in-one-zone.md) that it still has.

**Test.** `a_removal_does_not_wait_for_a_silent_member_to_take_its_place` in the simulator.
