# A recovery hung while a survivor had a split open

**Found by** an independent audit of the operator's tools. Three nodes got a fourth, and two died while a shard was being split. `recover --confirm` sealed the groups and then waited for ten minutes, while all calls were refused.

**Cause.** A participant reports a stage as done once the last map that it has written includes the recovery's. A write that only starts or calls off a split has no map, and made the node forget its last one.
The seal calls a split off, so such a write followed at once. The split of a healthy shard could stall any stage in the same way.

**Fix.** A write without a map leaves the last one standing.

**Cost.** None.

**Test.** `a_recovery_ends_although_a_split_is_open`, in the simulator.
