# A minute after damage, a node was ready without its code

**Found by** an independent audit.

**How it showed.** A node lost its packs, and its link broke for 4 s during a slow copy. It was ready after 62 s, and the next disk took the last copy of 22 of 40 files.

**Cause.** Damage kept a node unready for at most a minute, and the pass during the break had marked all code as hopeless.

**Fix, and its cost.** [One rule](../readiness.md), with no timer. Code that is really lost now keeps a node unready for under a second, and not for a minute.

**Tests.** `slow-rebuilds` in the simulator, and `nodes_that_have_all_lost_an_upload_become_ready_and_name_it`.
