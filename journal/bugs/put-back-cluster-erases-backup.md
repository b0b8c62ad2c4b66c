# A cluster that was put back in time erased its later backup

**Found** while fixing [a sibling](second-recovery-erases-backup.md). All folders of a cluster were put back, witnesses included, so it needed
no recovery. Once its logs had grown past those of its backup, the next backup replaced that one, which was the only copy of what was lost.

**Cause.** A backup replaced the earlier one unless it saw a sign of loss: another era, or a shorter log. Each sign can be overtaken.

**Fix.** It now needs proof that nothing was lost. After reading everything, a backup commits its random ID in each shard
(`state/lineage.rs`). The next one replaces it only if the rows of every shard name that ID. The note comes last, since a state from between
an early note and the reading would name a backup that it lacks. The check for recoveries stays, because one can lose code and keep all rows.

A list of each log's terms would need no write. But a machine that is put back with its memory goes on in the same term.

No shard has noted a backup of format 1 or 2. Refusing to replace it would have stopped every regular backup at the upgrade, so it is copied
aside once.

**Left.** A cluster can be put back while a backup runs, between its reading and its note. The note is void if the log is then shorter than
what was read, and that backup is never replaced. It counts if the log has caught up within those moments.

**Cost.** One commit in each shard for each backup, and a row of up to 11 KB. While a shard cannot commit, only a new folder takes a backup.
The copy of an older backup takes its room until it is deleted.

**Tests.** `backup::a_cluster_that_was_put_back_in_time_does_not_replace_a_later_backup`,
`backup::a_backup_is_replaced_after_a_split_and_not_after_the_split_is_undone`,
`released::a_backup_of_store_3_is_kept_by_the_next_one`, and `a_shard_knows_the_backups_of_a_rare_folder_beside_those_of_a_busy_one` in the core.
`a_shard_that_was_put_back_while_a_backup_ran_does_not_note_it` is expected to fail.
