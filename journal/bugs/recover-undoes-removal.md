# A removed member became a replica again after a recovery

**Found by** an independent audit of the operator's tools.

**How it showed.** A member was removed while another was down, and the cluster was recovered from that other. The removed machine
started, was marked active, and served data that was written after its removal.

**Cause.** Only the removed node still knew anything. It is shut out before it hears of its removal, so its map says no more than
that it is leaving, and the recovery's map outranked that.

**Fix.** A merge keeps an order to drain or remove from either map. So the node brings its own order with it, and the root removes it
again. `recover` also names the silent members that the cluster file no longer lists.

**That was not enough.** A machine that was down throughout its removal knows nothing either, and came back.

**The second fix.** [A recovery now shuts out whoever is absent](../recovery-notice.md), so it no longer matters who knew of the removal.

**Tests.** `recover::shut_out::a_machine_whose_removal_no_survivor_knew_of_gets_no_new_data`, and `a_removal_that_no_survivor_knew_of_holds` in the simulator.
