# A move or a recovery counted on code that was known to be damaged

**Found by** the author of the fix for lost code, by reading. The simulator showed it.

**How it showed.** Two replicas of three found their code damaged, and were slow to fetch it. `node remove` of the third went through at once, and took
the last whole copy with it. In the same way, a recovery went on from a survivor with damaged code, and the other survivor dropped its whole copy.

**Cause.** Moves and recoveries go by the store's table of wanted code. Code entered it only when its row was written, or at a start. What a
count found missing later was fetched beside that table.

**Fix.** What a count finds goes into the table, and is fetched like all other code. From the damage until that write, the node counts as lacking code.

**Passed over.** A flag in the report to the leader. It would have left out recoveries, and `cluster status` could not have named the code that a move waits for.

**Cost.** Damaged code of which no whole copy is left now holds up a node's moves until it counts as lost, which takes a minute. It then keeps its shard on its nodes,
as other lost code does. It is asked for every 10 s, where the pauses grew to ten minutes. Damage that nothing has read yet still counts as a copy, [unless too few replicas stay](unread-damage-in-a-move.md).

**Tests.** `a_move_does_not_count_on_code_that_was_found_damaged` and `a_recovery_does_not_count_on_code_that_was_found_damaged` in the simulator.
