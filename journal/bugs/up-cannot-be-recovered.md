# `cluster recover` waited for the `up` that waited for it

**Found by** an independent audit of the operator's tools. A local cluster had lost its quorum, and `recover` said that it was not ready,
even with `--server` and a token.

**Cause.** `up` writes `cluster.json` only once it is ready, and commands stop at a folder that has none.

**Fix.** Until then `up` keeps the same content in `starting.json`, which only the `cluster` and `node` commands read. With a server and a
token, an unready folder is no obstacle.

**Cost.** None.

**Test.** `backup::a_cluster_under_up_is_recovered_and_its_earlier_backup_is_not_replaced`.
