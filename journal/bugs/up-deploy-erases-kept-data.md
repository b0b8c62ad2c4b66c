# `up --deploy` erased the data that a delete had kept

**Found by** an independent audit of the clients. A service was deleted, the same `up` command was run again, and a rollback found no data.

**Cause.** `up` took a deleted service for a new one, and [a deploy erased such data](kept-data-erased.md). `dev` deploys at each start too.

**Fix.** That deploy is now refused. Both commands print the refusal and keep the cluster running, since `rollback` and `delete --purge` need it.

**Cost.** None.

**Tests.** `ways_back::up_starts_and_leaves_a_deleted_service_with_data_alone` and `authoring::dev_starts_and_leaves_a_deleted_service_with_data_alone`.
