# A removed node stops a member whose disk was emptied

**Found by** an independent tester of the fix that stops removed old replicas. That fix caused it. A removed node was recovered alone at its old address, and removed the others. A sound member with an empty disk then logged `Superseded` and exited, at each start.

**Cause, by reading.** That member has only its charter's map, in which the removed node is a member. It asks at once, before any peer's map has come (`links/inquiry.rs`).

**Open.** Nothing has been tried, and it has no test yet. It could wait some seconds, and act only if the answerer is still a member. We kept the fix, since without it two sides acknowledge writes.
