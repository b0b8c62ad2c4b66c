# A bad sector in the index stopped a node at every start

**Found by** a tester of collection, by reading.

**How it showed.** A scrub, a collection or a start that could not read `code/index` ended the node, which then started with the same file.
One failed read of a shared record's slot also condemned a sound record that needed it.

**Cause.** A read error of the index was passed on as the disk's own, for which a node exits. And a lookup that failed counted as an absent record.

**Fix.** Such an error fails only the work that met it. If a walk of the index fails again within the next 2 s, or at a start, the index is made again in a new file.
A record is condemned only for a need that is known to be missing.

**Passed over.** Making it again after any error. That reads every header while uploads wait, and an error may pass.

**Tests.** `an_index_that_stays_unreadable_is_made_again` and `a_record_is_not_damaged_because_the_slot_of_what_it_needs_cannot_be_read` in the packs. No test in the project covers the start.
