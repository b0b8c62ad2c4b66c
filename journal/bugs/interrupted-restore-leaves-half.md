# An interrupted restore left half a folder, or a hidden copy for good

**Found by** an independent audit of the operator's tools. After Ctrl-C, tenants' data and keys stayed in a folder with a random name. With
`--data`, `up` would have founded an empty cluster in what was left.

**Cause.** Only destructors cleaned up, and no signal was handled.

**Fix.** SIGINT and SIGTERM make the restore's next read fail, so it cleans up as after any error. Removing the folder from the signal's
side would have raced with the writers. For SIGKILL, `restore`, `init` and `node join` stage under a fixed name that the next run removes,
and `up` refuses what a restore has left.

**Cost.** None.

**Test.** `backup::a_restore_that_is_broken_off_leaves_nothing_for_good_and_no_empty_cluster`.
