# `node seed` refused the backup of a cluster that had grown

**Found by** a tester of the operator's tools.

**How it showed.** Three nodes got a fourth, and then lost all disks. After `recover --from-backup`, `node seed` said that a shard was wider than the backup's, and that shard stayed down.

**Cause.** With no disk left, a recovery goes on from a charter's map, which is from before the split.

**Fix.** The seed cuts each waiting shard where the backup's begin, in its node's stored map, and the others learn of that by gossip. The parts stay sealed. Their IDs follow from their starts, so nodes need not agree first.
Merging the backup's shards was rejected, as each has its own clock, log positions and timeline.

**Test.** `a_cluster_that_has_grown_is_seeded_after_the_loss_of_all_disks`.
