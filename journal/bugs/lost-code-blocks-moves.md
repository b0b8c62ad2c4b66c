# One lost component blocked every move and rebuild

**Found by** an independent tester, from a lead in the store.

**How it showed.** A cluster of one had a flipped bit in the code of an old generation. Two nodes joined, and no group ever got a
second replica. In a cluster of three, an emptied node never voted again.

**Cause.** A handover and a rebuild wait until the node wants no code at all.

**What we tried.** They did not wait for code that is lost. Calling code lost too soon would lose it, as the replica that leaves then drops its
copy. So a failed fetch proves nothing: each replica must answer that it lacks the code, three times in a row, while it is ready and
not compiling. Only one that is dead or leaving may be silent.

**What we passed over.** Reusing the count of what a pass could not obtain. That includes timeouts and broken links.

**Why it was undone.** An independent tester of that fix flipped one bit in a lone node's index. The node said that it lacked code which was sound in its packs, `node remove` went through,
and the last copy was gone. A node now searches its packs before it answers so. But by reading, its answer can still be wrong: where only an engine's slot is lost, and where
another shard's replicas have the component. A wait is better than a loss, so moves and rebuilds wait again.

**Open.** The way on is to keep a leaving node's packs until an operator gives the code up.

**Test.** `neither_a_rebuild_nor_a_move_waits_for_code_that_is_lost`, an expected failure in the simulator.
