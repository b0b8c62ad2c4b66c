# A deploy or a prune erased the data that a delete had kept

**Found by** an independent audit that tried the known issues.

**How it showed.** After `torpor delete`, a deploy of the same name, as any pipeline makes on the next push, erased the key-value data for good and said nothing. So did `prune --keep 1`.

**Cause.** We had chosen that, so that a new service never starts with a stranger's data, and had only documented it.

**Fix.** Only `--purge` and the end of the 30 days erase. Both requests get `conflict` while the stores hold a key, and the error names `rollback` and
`delete --purge`. A service with no keys is deployed again as before. The rule is `key_value::protect`. Entries of build 5cd6a74 apply as they did.

**Cost.** A script that deletes and deploys a service with data needs `--purge`.

**Tests.** `a_deploy_or_a_prune_erases_no_kept_key_unless_0_4_logged_it`, and `a_deleted_services_data_comes_back_until_a_purge_erases_it` on real processes. The
checker no longer lets a deploy explain lost data.
