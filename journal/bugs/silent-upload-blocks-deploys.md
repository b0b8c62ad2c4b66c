# A silent upload kept its tenant from deploying for ten minutes

**Found by** an independent audit of the clients. On a node of 1 GiB, an upload of 24 MB went silent at 90%, as when a laptop sleeps. Every later deploy of that file got `overloaded`.

**Cause.** An upload holds its room until its 10 minutes are over. Only the call listener gave up a tenant's stalled transfers when that tenant was refused room.

**Fix.** When the control listener refuses a body for lack of room, it ends those of the same tenant that have stalled for 2 s. The command's next attempt then gets through.

**Left.** One tenant's transfers are [never given up for another](moving-download-is-cut.md). So two tenants' unread downloads can refuse a third's large upload for 60 s, and their silent uploads for 10 minutes.
A large download waits behind its own tenant's silent upload, and does not end it.

**Cost.** A live upload that stalls for 2 s, while another of its tenant finds no room, gets `overloaded` and starts again.

**Tests.** `memory::a_silent_upload_gives_way_to_its_tenants_next_and_anothers_stays`. The two tests named `known_issue_other_tenants_*` beside it are expected to fail.
