# A purged service stays charged about 200 bytes (a stated limit)

**Found by** an independent audit, in the tenant's figures.

**Cause.** Its last generation is kept for good, so that a service of the same name goes on with higher numbers. A tenant is charged for each row that it makes a node keep.

**Not changed.** Without the charge, a tenant could fill the disks with such rows under any quota. Without the row, a new service would have to
start above every purged one of its shard, and a first deploy would no longer be generation 1.

We tried a cost of nothing for the generation of a delete. It is one line, and removes the only bound on these rows. The stored totals of earlier builds also include the old charge, which
nothing would take off again without a new count of every shard.

**Test.** `only_its_last_generation_is_left_of_a_service_that_is_purged_and_pruned` in the core shows that no more than this stays. Its last assertion is an expected failure.
