# A replica that a rival recovery had replaced was dropped with no copy

**Found by** an independent audit of recoveries, by reading. A test of the map showed it.

**How it showed.** Two recoveries knew nothing of each other, and took different shards. A node of the later one was away until the root had moved the
other's shard. It took that for an ordinary move, and would have dropped its replica without `before-recovery-N`.

**Cause.** It looked for an era that it did not know in the shard's ID. The root names every heir in its own era, which hides the rival's.

**Fix.** The term at which the shard was handed over still shows it. Heirs go on with their parents' terms, and only a recovery makes those jump.
If the term has gone back instead, the node has the rival's shard, which a move has outranked. It keeps a copy in both cases.

**Passed over.** A field in each shard for its last recovery. Stored log entries contain shards.

**Cost.** None, unless a node misses a million elections of one shard. It then makes a copy that it does not need.

**Test.** `a_rival_recovery_of_another_shard_is_noticed_after_that_shard_has_moved`.

**Since then.** [A recovery now shuts out whoever is absent](../recovery-notice.md). Two sides no longer merge, so the code and the tests for such a meeting are gone.
