# Reads that waited for a down shard held up reads of healthy shards

**Found by** an independent audit of [the turns for control reads](control-reads-starve-keys.md), before they were released. Beside 400 readers of shards that were down, the same tenant's reads of healthy ones took 2.5 s.

**Cause.** A node had one line of turns for all shards, and each read that hung kept a turn for 250 ms.

**Fix.** Each shard has its own turns.

**Cost.** A node can have more reads under way, in proportion to the shards.

**Test.** `reads_of_a_shard_that_is_down_hold_up_none_of_another`.
