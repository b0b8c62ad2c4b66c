# The reading before a move missed the journal, and believed the page cache

**Found by** an independent audit of the store.

**How it showed.** In a cluster of two, one node's disk was damaged while it ran. `node remove` of the other logged `ReadingBack` and ended. After its next start, the last node had
lost confirmed data. One flipped bit was enough: in the journal, or in rows or code that the kernel had cached. So were a damaged label, two damaged roots, and a deleted store.

**Cause.** [That reading](unread-damage-in-a-move.md) is the scrub, which checked only the blobs of the last checkpoint. A start also needs the label, a root and the journal, which
a running node never reads. And both scrubs used plain reads. The store's own cache was not at fault, but the kernel's answered for whatever was written or read lately, and for the store that
was all that an earlier pass had read. The background scrubs had the same gaps.

**Fix.** Each pass over the store but the first begins with a checkpoint, which writes both roots and leaves the journal before it unneeded. A damaged label or length of the file is
put right. So these are mended from memory, even on a node that is alone. A store that was deleted stops the node. Both scrubs then read with `O_DIRECT`. The first pass
after a start does not: opening has emptied the cache, and has read the journal.

**Passed over.** Checking the journal's frames: that holds up commits, and could only stop a node whose memory has it all. Dropping the cache before plain reads: the kernel keeps pages that
are mapped or belong to a larger piece, and hot rows would go. It remains for file systems without direct reads. Reading the index of code: a start makes a damaged one again from the packs.

**Cost.** One checkpoint a day, and one before such a move, which waits if the disk has no room for it. The daily pass reads from the disk what the cache had, and no longer
fills that. Two more descriptors. A cache below the kernel's can still hide damage.

**Tests.** `a_second_scrub_finds_or_mends_all_damage_that_the_next_start_would_meet`, `a_second_scrub_reads_from_the_disk_what_the_kernel_has_cached` and
`a_second_scrub_does_not_vouch_for_a_file_that_was_deleted` in the store, `the_scrub_reads_from_the_disk_what_the_kernel_has_cached` in the packs, and
`the_last_member_mends_what_only_a_start_reads_before_the_other_leaves` with real processes. Damage below the cache needs root, so the tests count the bytes that come from the disk. It was also shown, before and
after the fix, by changing the image of a loop device under a running node.
