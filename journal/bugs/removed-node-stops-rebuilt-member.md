# A removed node stopped a member whose disk was emptied

**Found by** an independent tester of the fix that stops removed old replicas. That fix caused it.

**How it showed.** A removed node was recovered alone at its old address, and removed the others. A sound member with an empty disk then logged `Superseded`
and exited, at each start. A member that was down during the removal did the same.

**Cause.** In such a member's own map the removed node is still a member. It asked that node and believed it at once, before any peer's map had come.

**Fix.** The core keeps the answer, and forgets it when it learns that the speaker was removed. It stops only when it would lead or hold a lease while no peer has a newer map,
or 10 s after it has heard peers with which it could act: one that serves a shard, or a quorum of a group in which it votes.

At first any peer counted, however long ago it was heard. A tester of that started two such members 15 s before the rest. Each heard only the other, and both stopped.

**Passed over.** Waiting a few seconds before stopping. Real old replicas would serve meanwhile, and a member that starts before its peers would still stop.

**Cost.** A removed old replica that hears no such peers stays up and logs `Disowned`. It serves nothing.

**What cannot be fixed.** Members that missed the removal still stop if they are a quorum of a shard and hear no other. They have the same disks and hear the same words as old replicas after
a true recovery, which must not serve. They lose nothing, and can be started again. `a_removed_node_stops_no_members_that_are_a_quorum_of_a_shard` is expected to fail.

**Tests.** `a_removed_node_stops_no_member_that_has_yet_to_learn_of_its_removal`, `a_removed_node_stops_no_members_that_hear_only_each_other` and
`old_replicas_that_a_member_disowns_stop_before_they_serve` in the simulator.

**Review.** A developer who had not written the fix found its test stricter than the expected failure that it replaced. It has that case, adds members that are cut off or wiped, and wants all ready in the end.
