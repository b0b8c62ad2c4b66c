# `node seed` took a backup of 0.3.0 without a word about its keys

**Found by** an independent audit of the operator's tools, by reading.

**Cause.** Such a backup does not say which keys were under way, so one may run twice or replay a success without its writes. Only `cluster restore` checked for that, though `node seed` installs the same rows.

**Fix.** Both commands use one check, and want `--keys-may-repeat`. What the backup lacks cannot be made up.

**Cost.** One more flag in that case.

**Test.** `released::a_backup_of_0_3_seeds_a_node_only_if_its_keys_may_repeat`.
