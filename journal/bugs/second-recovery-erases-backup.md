# After a second loss of all disks, the regular backup erased the only copy

**Found by** an independent tester of the commands. A lone node lost its data and was recovered, twice, with a backup in between. Ten
deploys later the next backup replaced that one.

**Cause.** [The first fix](second-backup-erases-first.md) took the era to rise with each recovery. But with no disk left the map comes from
the charter, so both recoveries began era 1. That left the length of the log, which any use overtakes.

**Fix.** A backup also records, for each shard, the number from which its generations went on after its last recovery or restore. That comes
from the time, so no lost state is needed to tell two apart. A backup does not replace one in which it differs, nor one with a split that
the cluster no longer has.

**Cost.** That number rises once more when the shard first agrees on the time. A backup from before that moment is not replaced either. Nor
is a backup of an earlier format of a cluster that was ever restored.

**Still open.** A cluster whose folders are all put back, witnesses included, needs no recovery. Once its logs have grown past the backup's,
nothing tells it from the true one, and it replaces that backup. That needs a record of each log's history. It is an expected failure in
`backup::a_cluster_that_was_put_back_in_time_does_not_replace_a_later_backup`.

**Test.** `backup::a_backup_from_between_two_losses_of_all_disks_is_not_replaced`, and
`a_longer_log_hides_neither_a_recovery_nor_a_split_that_was_undone` in the server.
