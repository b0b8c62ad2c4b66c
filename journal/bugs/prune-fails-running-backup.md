# One tenant's prune made the whole backup fail

**Found by** a tester of the operator's tools.

**How it showed.** A tenant pruned a site while a backup copied its shard's code over a slow link. The backup ended with "no replica that answers has a sound copy".

**Cause.** Code is fetched after the rows that name it, and a collection can come between.

**Fix.** The command reads that shard's rows again, and fails only if it then cannot get the same code. Holding collections back would let a slow backup fill the disks.

**Cost.** A backup that lacks code takes twice as long to say so.

**Test.** `code_that_cannot_be_copied_fails_a_backup_only_if_later_rows_still_name_it`.
