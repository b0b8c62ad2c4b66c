# One lost component blocked every move and rebuild

**Found by** an independent audit, from a lead in the store.

**How it showed.** A cluster of one had a flipped bit in the code of an old generation. Two nodes joined, and no group ever got a
second replica. In a cluster of three, an emptied node never voted again.

**Cause.** A handover and a rebuild wait until the node wants no code at all.

**What we tried.** They did not wait for code that is lost. Calling code lost too soon would lose it, as the replica that leaves then drops its
copy. So a failed fetch proves nothing: each replica must answer that it lacks the code, three times in a row, while it is ready and
not compiling. Only one that is dead or leaving may be silent.

**What we passed over.** Reusing the count of what a pass could not obtain. That includes timeouts and broken links.

**Why it was undone.** An independent audit of that fix flipped one bit in a lone node's index. The node said that it lacked code which was sound in its packs, `node remove` went through,
and the last copy was gone. A node now searches its packs before it answers so. But by reading, its answer can still be wrong: where only an engine's slot is lost, and where
another shard's replicas have the component. A wait is better than a loss.

**Fix.** The verdict now frees only what can drop no copy: rebuilds, splits, moves that only add replicas, and all moves of shards that do not name the code.
A move that takes the code's own shard off a node still needs a quorum of the heir to have it. Meanwhile it pauses no writes and does not count toward the
throttle. `cluster status`, `node drain` and `node remove` name the service and the component, and the two ways on: upload it again, or prune what names it.

**Passed over too.** Letting that move go on while the node keeps its packs. The node would have to remember for good what to keep, also if it was dead during the move,
and the shard would have to go on asking its former replicas.

**Still open.** Until the operator acts, such a shard may keep a dead or leaving replica, and a move that would even it out stays open. The last part of the first test below is
expected to fail for that.

**Cost.** A component that several services name counts for every shard between theirs.
The verdict comes only once the replicas are ready, which is up to a minute after one has found the damage.

**Tests.** `neither_a_rebuild_nor_a_move_waits_for_code_that_is_lost` and `lost_code_keeps_its_shard_on_its_nodes_and_holds_up_no_other` in the simulator, and
`an_engine_whose_source_is_damaged_runs_on_a_new_member_and_the_old_one_keeps_it` with real processes.

**A later fix.** A move needed only a quorum of its successor that knew of no loss. Replicas that had not noticed theirs were such a quorum, though the learner had asked them all in vain. An unrelated change of timing showed it in
`lost_code_keeps_its_shard_on_its_nodes_and_holds_up_no_other`. One node's word now holds the move up.
