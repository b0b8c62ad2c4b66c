# `recover` at a stale node ran beside a live quorum

**Found by** an independent audit of the operator's tools.

**How it showed.** A node was cut off while the two others were replaced. A recovery at that node succeeded. When the network
healed, its era outranked the live groups, and they dropped an acknowledged deploy and a write.

**Cause.** The command probed only the members that the plan called silent, and the plan knew only the stale node's members.

**Fix.** The plan names those who answered. The command probes every address that it has, and refuses if any other node runs. It
lists as silent the nodes of the cluster file that the plan does not know. The survey also asks members that it hears of on the way.

**That was not enough.** Without a cluster file that lists the later members, nothing tells a cut-off node of them. They still dropped their data, and kept a copy.

**The second fix.** [A recovery now shuts out whoever is absent](../recovery-notice.md). The quorum stops with its disks as they are, and a recovery from its side loses nothing. A member that only the cluster
file knows must be given up by name.

**Tests.** `recover::a_member_that_the_survivor_never_knew_stops_a_recovery_until_it_is_given_up`, `recover::shut_out::a_quorum_that_serves_beside_a_recovery_stops_and_loses_nothing`, and
`a_quorum_of_later_members_that_a_recovery_shuts_out_loses_nothing` in the simulator.
