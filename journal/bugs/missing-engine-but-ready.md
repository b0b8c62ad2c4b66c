# A node that had lost an engine's pack said ready

**Found by** an independent audit, following a lead from the tests of the store.

**How it showed.** Three nodes in turn started without the pack of a shared engine. Each was ready at once and wanted nothing. After
the third, every service on that engine was gone.

**Cause.** The check at a start looked for shared records that are marked unusable. One that was absent had no slot to mark.

**Fix.** Making the index gives an unusable slot to each shared record that is needed and absent. It is then fetched as a damaged one is.

**Cost.** One lookup for each need of a record, while an index is made.

**Test.** `one_record_that_needs_a_shared_one_whose_pack_is_gone_counts_as_lacking` in the packs.
