# On a full Btrfs a node exited, and could not start

**Found by** an independent audit of the operator's tools. The docs had admitted the exit.

**How it showed.** With another file taking every block, the node exited with "No space left on device", and again at each start.

**Cause.** The store reserves blocks before it writes, and took any failed write for a broken disk. A file system that copies on write
needs new blocks for each write.

**Fix.** A new store asks Btrfs to write it in place, so its spare works as elsewhere. For stores that exist, and for other such file
systems, a write that finds no room is repeated until there is some. A sync of the whole file that fails still stops the node, since
nobody knows which pages were lost.

**Cost.** Btrfs keeps no checksums of its own for a new store, and does not compress it.

**Test.** `a_write_that_finds_no_room_is_repeated_and_spoils_no_later_sync` in the store.
