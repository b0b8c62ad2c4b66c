# Restores left jobs waiting, quotas unset and a half-filled service unnamed

**Found by** reading the code of restores.

| Showed as | Cause | Fix |
|---|---|---|
| After `cluster restore --key-is-lost`, jobs stayed `waiting` for ever | A request that could not be opened cost no attempt | It fails its attempt if the node has a key, and so ends as `dead` with its cause. We did not end it at once: a node may have the wrong key for a while. |
| A `tenant restore` that was killed left its new tenant without the quotas that come last | The next run sets none for a tenant that it finds | With the first quotas comes a rate of deploys that limits nothing. A run that finds it sets the rest, and keeps any that was set meanwhile. |
| `cluster restore` said nothing of a service that was being filled during the backup | It did not look | A warning names each, also with `--check` |

Setting all quotas first would refuse what the tenant had before they were lowered. A field in the tenant's record would have changed a stored type for a few seconds' use.

**Left.** A kill between the tenant's making and the very next request still leaves no quota. A bucket's restore with its key reads no service's rows, so there only `--check` names one.

**Tests.** `a_job_whose_key_is_lost_ends_as_dead`, `a_service_takes_no_change_and_no_write_while_it_is_filled_and_no_backup_has_it_whole`, and `the_next_run_sets_the_quotas_that_a_killed_restore_owed_to_its_new_tenant`, whose last check is expected to fail.
