# A shard with lost code stayed on two replicas after an early drain

**Found by** an independent audit of [the fix for lost code](lost-code-blocks-moves.md). A drain began before five members joined, and the shard stayed on two replicas beside them.

**Cause.** `waits_with_few` compared with the size of the move that was planned before the joins, so that move was never given up. The same kept a shard on three replicas
when a cluster grew from three to five, if a move had been planned at four.

**Fix.** The leader also gives such a move up if the members that it hears, and that can take a copy, allow more replicas than the shard has. The root then plans a move that only adds some.

**Cost.** The learners of the move that is given up may copy the shard again.

**Tests.** `a_shard_with_lost_code_gets_all_its_replicas_from_members_that_join_during_a_drain` in the simulator. The growth from three to five was the expected failure in
`neither_a_rebuild_nor_a_move_waits_for_code_that_is_lost`, and now passes. That failure now grows the cluster to eight, where the shard must leave a node.

**Review.** A developer who had not written the fix found the tests as strict. The case that was expected to fail is unchanged and must pass, and the larger one is new.
