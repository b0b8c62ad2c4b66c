# After a second loss of all disks, the regular backup erased the only copy

**Found by** an independent audit of the commands. A lone node lost its data and was recovered, twice, with a backup in between. Ten
deploys later the next backup replaced that one.

**Cause.** [The first fix](second-backup-erases-first.md) took the era to rise with each recovery. But with no disk left the map comes from
the charter, so both recoveries began era 1. That left the length of the log, which any use overtakes.

**Second fix.** A backup also recorded, for each shard, the number from which its generations went on after its last recovery or restore. That
[barred good backups](resume-bars-next-backup.md), and missed a cluster that was [put back in time](put-back-cluster-erases-backup.md).

**Fix.** [A backup replaces nothing](../backup-folder.md).

**Test.** `a_backup_outlasts_those_of_its_cluster_after_the_loss_of_all_disks`, with real processes.
