# A removed node stopped a member whose disk was emptied

**Found by** an independent tester of the fix that stops removed old replicas. That fix caused it.

**How it showed.** A removed node was recovered alone at its old address, and removed the others. A sound member with an empty disk then logged `Superseded`
and exited, at each start. A member that was down during the removal did the same.

**Cause.** In such a member's own map the removed node is still a member. It asked that node and believed it at once, before any peer's map had come.

**Fix.** The core keeps the answer, and forgets it when it learns that the speaker was removed. It stops only when it would lead or hold a lease while no peer has a newer map,
or 10 s after it has heard a peer.

**Passed over.** Waiting a few seconds before stopping. Real old replicas would serve meanwhile, and a member that starts before its peers would still stop.

**Cost.** A removed old replica that hears no other stays up and logs `Disowned`. It serves nothing.

**Left.** A tester of this fix started two such members 15 s before the rest. Each heard only the other, and both stopped. We tried no fix: to the two of them, this looks like the old replicas that the rule must stop.
`a_removed_node_stops_no_members_that_hear_only_each_other` is expected to fail.

**Tests.** `a_removed_node_stops_no_member_that_has_yet_to_learn_of_its_removal` and `old_replicas_that_a_member_disowns_stop_before_they_serve` in the simulator.
