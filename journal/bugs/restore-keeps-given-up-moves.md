# A restored shard remembered the moves that the old cluster had given up

**Found by** an independent audit of the operator's tools, by reading. It did no harm in one small run.

**Cause.** A shard keeps the highest move that it has given up in a row, and a restore copied that row. The new cluster numbers its moves
from the start, so that shard would take all of them up to that number for given up. After a recovery the number also names an era.

**Fix.** A restore leaves the row out. That covers backups that exist already.

**Cost.** None.

**Test.** `a_restored_shard_has_given_up_none_of_the_old_clusters_moves` in the core.
