# A removed member became a replica again after a recovery

**Found by** an independent tester of the operator's tools.

**How it showed.** A member was removed while another was down, and the cluster was recovered from that other. The removed machine
started, was marked active, and served data that was written after its removal.

**Cause.** Only the removed node still knew anything. It is shut out before it hears of its removal, so its map says no more than
that it is leaving, and the recovery's map outranked that.

**Fix.** A merge keeps an order to drain or remove from either map. So the node brings its own order with it, and the root removes it
again. `recover` also names the silent members that the cluster file no longer lists.

**What remains.** A machine that was down throughout its removal knows nothing either. The operator must remove it again. To
do that unasked by the cluster file would let a stale copy of that file void good members. No running node's disk differs from that in a cluster where the
machine was never removed, so no rule of the nodes can tell. `a_removal_that_no_survivor_knew_of_holds` is an expected failure for that.

**Cost.** None.

**Test.** `a_member_that_knew_it_was_leaving_still_is_after_a_recovery`.
