# Two different maps could have the same version

**Found by** an independent audit, in reading the protocols.

**How it showed.** In a unit test only. Two shards of equal width moved, and each map knew of one move. A node pulls only a higher
version, so neither side would learn the other's move until something else changed.

**Cause.** The version was a sum over the shards.

**Fix.** A hash of what the map knows breaks the tie. The lower side pulls, and its merged map is higher than both.

**Cost.** Eight bytes in each heartbeat.

**Test.** `maps_that_have_come_equally_far_in_different_shards_differ_in_version`.
