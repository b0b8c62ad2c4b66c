# A backup said that it was not made, after it had replaced the earlier one

**Found by** an independent audit of the operator's tools. The target disk had no room to rewrite a pack.

**Cause.** Errors from freeing the earlier backup's room, which comes after the commit, were returned like any other.

**Fix.** They are a warning, and the exit is 0. If the manifest is in place and only its sync fails, the exit is 5 and the earlier rows
stay. A founding no longer fails over its tidying either.

**Cost.** None.

**Test.** `a_backup_that_cannot_remove_an_earlier_one_is_made_all_the_same`.
