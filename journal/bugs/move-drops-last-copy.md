# A move dropped the last copy of some code

**Found by** an independent audit of [the first fix for lost code](lost-code-blocks-moves.md), before it was released. One bit was flipped in a lone node's index, a second node joined, and the first was removed. The service was refused from then on.

**Cause.** The node answered its peer from the index alone, and so denied code that was sound in its packs. Three denials made the code count as lost, and the fix let a move go on without lost code.

**Fix.** A node searches its packs before it denies code. And since a denial can still be wrong, no shard is taken off a node while it names lost code.

**Cost.** Such a shard waits for the operator.

**Tests.** `a_peer_is_not_denied_code_whose_slot_is_lost`, and `lost_code_keeps_its_shard_on_its_nodes_and_holds_up_no_other` in the simulator.
