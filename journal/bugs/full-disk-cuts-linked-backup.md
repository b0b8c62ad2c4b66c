# On a short disk, the next backup cut the packs of a linked copy

**Found by** an independent audit of recent fixes, before they were released. A backup was kept with `cp -al`, and no longer restored once the next had been made.

**Cause.** Two fixes met. [One](linked-backup-copy-breaks.md) counted on packs never changing. [The other](full-disk-cannot-collect.md) made a collection on a full disk cut a pack shorter in place.

**Fix.** A pack with several links is never cut.

**Cost.** On a disk with no free block, such a pack waits for the operator.

**Test.** `a_pack_that_a_copy_links_to_is_never_cut`.
