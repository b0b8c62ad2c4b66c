# The regular backup erased the only copy of what a recovery had lost

**Found by** an independent audit of the operator's tools. After `recover --empty`, the next backup into the usual folder replaced the last
good one with an empty cluster. The documents admitted it.

**Cause.** A backup replaced any other of the same cluster.

**First fix.** A backup recorded the map's era, which each recovery raises, and did not replace one of another era. After any recovery, backups into
the old folder then failed until it was moved away. It also [missed a second recovery](second-recovery-erases-backup.md).

**Fix.** [A backup replaces nothing](../backup-folder.md).

**Test.** `a_backup_outlasts_those_of_its_cluster_after_the_loss_of_all_disks`, with real processes.
