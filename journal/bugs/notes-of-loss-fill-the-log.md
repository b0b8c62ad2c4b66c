# With thousands of tenants, a full log erased itself

**Found by** a tester who gave one node 4,000 tenants that print.

**How it showed.** A quiet tenant lost its two lines, and the others kept a fifteenth of their parts, while the log counted as full.

**Cause.** An eviction leaves a note for each tenant in each segment that it cuts. The notes counted toward the bound, but no account held them, so each pass took their room from real entries.

**Fix.** Entries keep three quarters of the bound, whatever else is there. Notes may take a sixteenth. Beyond that, those of the oldest segments are pooled into one that concerns all tenants.

**Rejected.** One note for each tenant, moved forward from segment to segment. A reader learns of a loss from the segment in which it happened, so a page that ended before the moved note would have looked whole.

**Cost.** On such a node, a tenant that lost nothing can be told of a gap among its oldest lines.

**Test.** `notes_of_loss_take_no_tenants_part`.
