# A node whose code folder alone was put back did not notice

**Found by** an independent audit.

**How it showed.** The node was ready at once and wanted nothing. After the next disk was replaced, a deploy was lost.

**Cause.** The old folder's checkpoint called it complete, so the start compared no rows with it. The simulator could not show that, as its store always compared them.

**Fix.** A node [counts its code after every start](../readiness.md), before it is ready. The simulator's disk now has the same flag.

**Cost.** One lookup for each row of code at each start.

**Tests.** `slow-rebuilds`, which catches the planted bug `TrustCodeFolder`, and `a_node_whose_code_folder_was_put_back_has_every_upload_when_it_is_ready`.
