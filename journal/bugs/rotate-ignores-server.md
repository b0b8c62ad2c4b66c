# `cluster rotate` ignored `--server`

**Found by** an independent audit of the operator's tools. With `TORPOR_SERVER` naming one cluster, it rotated the one whose folder lay
above the working directory.

**Cause.** It needs a cluster file, and took the nearest without a look at the servers.

**Fix.** It exits 2 unless that file lists each of them. `recover` had the same habit when it looked for running members, and now counts
only those whose `/healthz` names its own cluster. `node invite` was safe, as a node refuses another cluster's secrets.

**Cost.** None.

**Test.** `rotation::only_the_cluster_that_is_named_is_rotated`.
