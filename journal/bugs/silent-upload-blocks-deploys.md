# A silent upload kept its tenant from deploying for ten minutes

**Found by** an independent audit of the clients. On a node of 1 GiB, an upload of 24 MB went silent at 90%, as when a laptop sleeps. Every later deploy of that file got `overloaded`.

**Cause.** An upload holds its room until its 10 minutes are over. Only the call listener gave up a tenant's stalled transfers when that tenant was refused room.

**Fix.** When the control listener refuses a body for lack of room, it ends those of the same tenant that have stalled for 2 s. The command's next attempt then gets through.

**Other tenants.** At first no transfer was [given up for another tenant](moving-download-is-cut.md), so two tenants' silent uploads refused a third's for 10 minutes. Now a body that is refused, or a download that waits, also ends as many of other tenants' transfers as it needs, if those make no headway (`edge/headway.rs`). Each 8 KiB buy a second, up to 2 s. An answer may pause for as long as would still let it be taken in time, in the kernel's steps.

**Cost.** A live upload that stalls for 2 s or is slower than 8 KiB a second, while another finds no room, gets `overloaded` and starts again.

**Tests.** `memory::a_silent_upload_gives_way_to_its_tenants_next_and_anothers_stays`. The two named `other_tenants_*` beside it.
