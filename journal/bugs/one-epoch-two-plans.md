# Two maps with different moves had one version

**Found by** an independent audit of the core, by reading. Only a unit test has shown it.

**Cause.** A root that is its own only replica, and whose disk is put back, can decide one epoch twice. A map's version did not cover the
planned moves, so two nodes could keep different ones until the root's next decision, and a merge depended on its order.

**Fix.** A digest of the moves breaks the tie, in the version and in the merge.

**Cost.** A heartbeat has about 10 more bytes.

**Test.** `maps_of_one_epoch_that_plan_different_moves_merge_to_one`.
