# Removed old replicas never learned of a recovery

**Found by** an independent audit of the fixes of recovery.

**How it showed.** The cluster was recovered from n3, and n1 and n2 were removed, as the guide says. Those two came back, in full reach of n3. They
were ready, served the old state and acknowledged writes, for good.

**Cause.** A node learns of a recovery from a member's map, and no member links to a removed node.

**Fix.** A node asks the members that it has no link to, two every two seconds. One that has removed it answers with its era. If that is later
than the node's own, the node logs `Superseded` and exits [before it acts](removed-node-stops-rebuilt-member.md). Its disk stays as it is.

**That was not enough.** Nodes could not be told once the certificates had been rotated, as `node remove` advises. And if the cluster was recovered again from a node that the first recovery had
removed, neither side believed the other. Both then served and acknowledged writes.

**The second fix.** [A recovery now shuts out whoever is absent](../recovery-notice.md), by a notice that the authority signs. Nodes show it to anybody.

**Tests.** `recover::shut_out::an_old_majority_never_serves_again_unless_it_is_recovered_from`, `nor_after_the_certificates_were_rotated` and `of_two_sides_that_have_removed_each_other_the_earlier_stops`.
