# A node with a full disk refused a hot site's files

**Found by** an independent audit.

**How it showed.** 33 of 48 downloads got `route_unavailable` at a node that was no replica, while all replicas had the files.

**Cause.** A sublease serves once it has the listing. Each part is fetched by the call that needs it, and can be served only from the disk.

**Fix.** A node forwards calls to a service with files unless its disk has room for the largest site beyond its reserve, or an eighth of a small disk.

**Passed over.** Handing the call back once a fetch fails, which is too late for a download that has begun.

**Left.** If something else fills the disk faster than the node notices, calls that have begun there still fail.

**Test.** The step `fill_other_disks` of the scenario `sites`. Its first draft also made calls with keys, which the ledgers on those disks rightly refused.
