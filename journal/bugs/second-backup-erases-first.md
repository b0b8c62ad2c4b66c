# The regular backup erased the only copy of what a recovery had lost

**Found by** an independent tester of the operator's tools. After `recover --empty`, the next backup into the usual folder replaced the last
good one with an empty cluster. The documents admitted it.

**Cause.** A backup replaced any other of the same cluster.

**Fix.** A backup records the map's era, which each recovery raises, and does not replace one of another era.
The backup's format is now 3. A cluster that was put back in time has [its own fix](put-back-cluster-erases-backup.md).

The era of each shard's own ID would not do: a later move raises it, so a backup would be refused long after the recovery.

**Cost.** After any recovery, even one that lost nothing, backups into the old folder fail until it is moved away.

**Test.** `backup::a_cluster_under_up_is_recovered_and_its_earlier_backup_is_not_replaced` and
`backup::a_cluster_that_was_put_back_in_time_does_not_replace_a_later_backup`.
