# A node with sound packs denied its uploads while its index was cut

**Found by** a tester of the fixes for readiness. A rebuilt peer was ready with nothing, and replacing the next disk lost 20 of 20 sites.

**Cause.** The end of a file counted as proof of absence, also for the index. So did a missing slot, though an index that is made under read errors lacks the slots of sound records.

**Fix.** Any error of the index is a failed read. So is a missing slot, from a walk that met a read error until a search that meets none. A walk also no longer skips a record whose header it can read at the second try.

**Test.** `nothing_counts_as_absent_while_the_index_is_cut_or_a_pack_was_unread`.
