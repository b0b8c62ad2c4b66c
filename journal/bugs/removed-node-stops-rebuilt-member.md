# A removed node stopped a member whose disk was emptied

**Found by** an independent audit of the fix that stops removed old replicas. That fix caused it.

**How it showed.** A removed node was recovered alone at its old address, and removed the others. A sound member with an empty disk then logged `Superseded`
and exited, at each start. A member that was down during the removal did the same.

**Cause.** In such a member's own map the removed node is still a member. It asked that node and believed it at once, before any peer's map had come.

**Fix.** The core keeps the answer, and forgets it when it learns that the speaker was removed. It stops only when it would lead or hold a lease while no peer has a newer map,
or 10 s after it has heard peers with which it could act: one that serves a shard, or a quorum of a group in which it votes.

At first any peer counted, however long ago it was heard. An audit of that started two such members 15 s before the rest. Each heard only the other, and both stopped.

**Passed over.** Waiting a few seconds before stopping. Real old replicas would serve meanwhile, and a member that starts before its peers would still stop.

**Cost.** A removed old replica that hears no such peers stays up and logs `Disowned`. It serves nothing.

**Replaced.** Members that had missed the removal still stopped, if they were a quorum of a shard and heard no other. [A recovery now shuts out whoever is absent](../recovery-notice.md), and a node believes only
the authority's signature. So a removed machine can stop nobody, and this judgment is gone with its tests.

**Test.** `recover::the_operators_token_alone_recovers_nothing`.
