# A node with a full disk could not be replaced

**Found by** an independent audit of the store.

**How it showed.** With one disk full, a new node joined, and `node remove` of the full one never ended.

**Cause.** The join planned a split. The full replica did not copy, and so reported for ever that it was copying. A leader gave a move up
only for nodes that were absent, and no other move of that shard can start while one is open.

**Fix.** The root plans no split with a replica whose disk is short, and no copy onto such a disk. A leader gives up a move after 10 s in
which a node that it needs room on has none. Splitting with a quorum alone would have cost the full replica its rows.

**Cost.** Shards on a short disk are not split, and a cluster whose disks are all short does not rebalance.

**Test.** `moves_beside_full_disks_come_to_an_end_and_learners_stay_ready` in the simulator.
