# An old removal stops a recovered cluster

**Found by** an independent tester of the fix that keeps removals through a recovery. n3 was removed while it was down, and the cluster was later recovered from n3. When an old member
returned, every shard lost its quorum. The build before that fix went on serving.

**Cause.** Merging two maps now keeps every removal, also that of a node which is a replica of every recovered group.

**Open.** Such a node should become a leaving one, and hand its groups over first. But the returning member must then take a removal back, which the order of maps' versions forbids.
We have not built that. We kept the fix, since without it a removed machine serves again and members' numbers repeat.

**Test.** `roster::known_issue_an_old_removal_hits_the_node_that_a_recovery_went_on_from`, an expected failure.
