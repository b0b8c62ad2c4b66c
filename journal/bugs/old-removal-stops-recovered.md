# An old removal stopped a recovered cluster

**Found by** an independent audit of the fix that keeps removals through a recovery.

**How it showed.** n3 was removed while it was down, and the cluster was later recovered from n3. When an old member returned, every shard
lost its quorum. Where n3 was still the only replica, its data was out of reach.

**Cause.** Merging two maps kept every removal, also that of a node which was a replica of every recovered group.

**Fix.** No map has a removed member among a group's replicas. Such a member is a leaving one again, hands its groups over, and is then removed.

**What we got wrong.** We had thought that the order of maps' versions forbids taking a removal back. It only has to rank a map's
groups above its members: the groups that bring the member back are always later ones.

**What remains.** A member that knows of the removal shuts n3 out, and so learns of the recovery only from another member that has it.

**Cost.** Until its groups have moved, the removed machine is trusted again. The operator chose it to go on from.

**Tests.** `a_removed_node_that_a_recovery_went_on_from_hands_its_shards_over_before_it_is_shut_out` in the simulator, and
`a_member_that_a_recovery_went_on_from_is_removed_only_once_it_holds_nothing`.

**Since then.** [A recovery now shuts out whoever is absent](../recovery-notice.md). Two sides no longer merge, so the code and the tests for such a meeting are gone.
