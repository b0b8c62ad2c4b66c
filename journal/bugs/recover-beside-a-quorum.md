# `recover` at a stale node ran beside a live quorum

**Found by** an independent tester of the operator's tools.

**How it showed.** A node was cut off while the two others were replaced. A recovery at that node succeeded. When the network
healed, its era outranked the live groups, and they dropped an acknowledged deploy and a write.

**Cause.** The command probed only the members that the plan called silent, and the plan knew only the stale node's members.

**Fix.** The plan names those who answered. The command probes every address that it has, and refuses if any other node runs. It
lists as silent the nodes of the cluster file that the plan does not know. The survey also asks members that it hears of on the way.

**What cannot be fixed.** Without a cluster file that lists the later members, nothing tells a cut-off node of them. They then
[keep a copy](old-replica-drops-better-copy.md) of what they drop. Nor can they win when they meet it: all that either side has seen is
the same as where the operator gave them up on purpose, and there the recovered side has acknowledged changes that must stand.
`a_recovery_at_a_cut_off_node_leaves_a_quorum_of_later_members_alone` is an expected failure for that.

**Cost.** None.

**Test.** `recover::a_member_that_the_survivor_never_knew_stops_a_recovery_or_returns_after_it`.
