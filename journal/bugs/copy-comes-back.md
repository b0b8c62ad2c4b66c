# The copy from before a recovery came back

**Found by** an independent audit of the fix that keeps that copy.

**How it showed.** After the operator had deleted the copy, or after a rebuild from an empty disk, the next ordinary move copied the
whole data folder again.

**Cause.** A process that had entered an era took every later handover in it for one that may drop a better copy.

**Fix.** A node copies only if the shard that it drops is sealed, or has a successor from a recovery that its map lacks
(`missed_recovery_of`). The copy is named by the recovery's time, so that one from another recovery is not taken for it.

**Cost.** None.

**Tests.** `a_node_copies_its_disk_for_a_recovery_and_not_for_later_moves` in the simulator, and `a_move_after_a_recovery_is_not_taken_for_one`.

**Since then.** [A recovery now shuts out whoever is absent](../recovery-notice.md). Two sides no longer merge, so the code and the tests for such a meeting are gone.
