# A shard with lost code stays on two replicas after an early drain

**Found by** an independent tester of [the fix for lost code](lost-code-blocks-moves.md). A drain began before five members joined, and the shard stayed on two replicas beside them.

**Cause.** By reading: `waits_with_few` compares with the size of the move that was planned before the joins, so that move is never given up.

**Open.** No fix was tried, and no test shows it yet.
