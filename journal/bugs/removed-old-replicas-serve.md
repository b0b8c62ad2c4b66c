# Removed old replicas never learned of a recovery

**Found by** an independent tester of the fixes of recovery.

**How it showed.** The cluster was recovered from n3, and n1 and n2 were removed, as the guide says. Those two came back, in full reach of n3. They
were ready, served the old state and acknowledged writes, for good.

**Cause.** A node learns of a recovery from a member's map, and no member links to a removed node.

**Fix.** A node asks the members that it has no link to, two every two seconds. One that has removed it answers with its era. If that is later
than the node's own, the node logs `Superseded` and exits [before it acts](removed-node-stops-rebuilt-member.md). Its disk stays as it is.

**What cannot be fixed.** If the cluster is recovered again from a node that the first recovery removed, the first side does not stop when it comes back. It
would have to believe a removed certificate, and then any stolen one could stop a cluster. Nor can a node be told once the certificates have been rotated
without it. That is as if it reached no member.

The first side cannot tell that case from one in which a removed machine is recovered by mistake or by a thief, and must be ignored: it gets the same words from the same key.
Stopping the second side instead would need no such trust. But then a stale node that comes back would take down the cluster that the operator chose, and still serve its old state.
It would take a recovery that is signed with the authority's key.

**Cost.** A handshake a second at most, from each node that lacks a link.

**Tests.** `recover::old_replicas_that_were_removed_after_a_recovery_stop_when_they_come_back`. `a_recovery_from_a_removed_node_stops_the_side_that_removed_it`
and `recover::removed_old_replicas_stop_after_the_certificates_were_rotated_too` are expected failures.
