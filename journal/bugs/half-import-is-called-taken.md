# Half an import was called taken

**Found by** a tester of tenants and the command, on real processes.

**How it showed.** `kv import` met the quota after 256 of 1,000 keys, and said that the cluster had taken the order.

**Cause.** The first request that succeeded set the advice for the whole command.

**Fix.** The import replaces that after each batch.

**Test.** `an_import_that_stops_midway_says_how_far_it_came`.
