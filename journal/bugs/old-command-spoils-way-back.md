# The earlier command could back up an upgraded cluster

**Found by** an independent audit of upgrades. A nightly job ran once more with build `5cd6a74`. It replaced the backup from before the upgrade by one with new rows under the old version. That build restored it, and its nodes ended on a row that they could not read.

**Cause.** The requests that fill a backup kept their version when their answers changed. The new fields came last, and the decoder ignores what follows.

**Fix.** These requests have the version of the backup's format, so they change with it. A node refuses others before the command has touched its folder.

**Test.** `openapi::an_earlier_command_gets_no_rows_to_back_up`.
