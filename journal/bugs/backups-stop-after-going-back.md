# A backup before the confirmation spoiled its folder for the way back

**Found by** an independent tester of the new formats' numbers. No release had it.

**How it showed.** After `--back`, 0.4.0 refused a folder to which 0.5.0 had added a backup.

**Cause.** Every backup was labelled as version 5.

**Fix.** It is version 4 until the cluster has confirmed store format 6, as it then has only the rows of 0.4.0.

**Cost.** None.

**Test.** `its_cluster_opens_whole_and_takes_changes`.
