# A node that had missed deploys said ready without their code

**Found by** an independent audit of the store.

**How it showed.** After missing 100 deploys, a node was ready for 13 s and more while it fetched them, and refused calls that its
peers could have taken.

**Cause.** A node stands aside from its start until nothing is wanted. Nothing is wanted at the start itself, before the missed entries
are applied.

**Fix.** That period lasts until every shard's replica has caught up with its leader, and begins again whenever one falls behind.

**Cost.** A node is ready later.

**Test.** The second half of `a_node_is_not_ready_before_it_has_the_entries_and_the_code_that_it_missed` in the simulator.
