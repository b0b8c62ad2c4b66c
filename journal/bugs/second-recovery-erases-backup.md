# After a second loss of all disks, the regular backup erased the only copy

**Found by** an independent tester of the commands. A lone node lost its data and was recovered, twice, with a backup in between. Ten
deploys later the next backup replaced that one.

**Cause.** [The first fix](second-backup-erases-first.md) took the era to rise with each recovery. But with no disk left the map comes from
the charter, so both recoveries began era 1. That left the length of the log, which any use overtakes.

**Fix.** A backup also records, for each shard, the number from which its generations went on after its last recovery or restore. That comes
from the time, so no lost state is needed to tell two apart. A backup does not replace one in which it differs.

**Cost.** That number rises once more when the shard first agrees on the time. A backup from before that moment is not replaced either.

A cluster that is put back in time needs no recovery, and has [its own fix](put-back-cluster-erases-backup.md).

**Test.** `backup::a_backup_from_between_two_losses_of_all_disks_is_not_replaced`, and
`a_split_is_no_recovery_and_an_equal_era_hides_none` in the server.
