# Backups and restores that reported success for the wrong thing

**Found by** testers of 0.6.0, but for the archive, which came from reading.

| Showed as | Cause | Fix |
|---|---|---|
| `--follow` stored a reading copy's old data as the newest backups | It read the cluster file once, and took the first node that was ready. The copy had the cluster's ID. | It reads the file before each backup. Commands prefer any other node to a reading copy, and that one's backups are of another cluster. |
| By the lost-region runbook, `node restore` exited 0 and restored nothing | The runbook's loop deleted the plan, and a missing plan counted as a finished restore | It fails unless there is a store, and the runbook keeps the folder |
| `node restore` reported three times the backup's rows | It counted a shard once for each group that it was cut into | Once |
| New backups would succeed, and could not be read, once a lifecycle rule had archived old objects | Backups share objects, and a listing shows an archived one as before | Each backup reads a byte of its oldest object, and of its oldest of 128 KiB or more. If either is archived, it sends everything again. |

A rule that expires objects was sound already: the listing before each manifest finds them missing. The archive was tried only against a proxy that gives Amazon's error.

**Cost.** Two small reads for each backup. A reading copy's backup can no longer seed a node of the cluster.

**Tests.** `a_node_that_is_recovered_only_to_read_it_does_not_shut_the_cluster_out`, `a_node_tells_the_backups_rows_and_is_not_taken_for_filled_without_its_plan`, `no_new_backup_names_an_object_that_a_rule_has_archived`.
