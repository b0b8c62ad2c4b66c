# After a restore, the second backup was refused

**Found by** an independent audit of the operator's tools. A single node whose clock was behind the command's was restored, and backed up at once. Every later backup into that folder
was refused as being from after a recovery.

**Cause.** A backup knew a shard's last restore by the number that its generations skip to. That number rises once more when the shard learns the time, which can be after a backup.

**Fix.** It then went by the name of the [stretch of the log](expired-key-lost-after-recovery.md) that the restore began. Since [a backup replaces nothing](../backup-folder.md),
none is refused for its history.
