# After each census, a fast queue was refused far below its quota

**Found by** an independent audit of [the fix for room that counted twice](freed-room-counts-twice.md), before it was released. A tenant with 4 MB to spare set and deleted one value of 500 KB in turn, and about 60% of the sets got `quota_exceeded`.

**Cause.** A deletion counts only if it is newer than the last census. A margin for drift made each report seem 600 ms older. For that long only growth counted, and the tenant then seemed full until the next census.

**Fix.** The margin is gone, so a late report errs the other way.

**Cost.** A report that was long on its way can free room twice, until the next census.

**Test.** `tenants::what_one_node_adds_and_another_frees_does_not_fill_the_quota`, which this bug failed now and then.
