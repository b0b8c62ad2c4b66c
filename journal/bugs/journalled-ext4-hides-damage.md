# Direct reads were answered by the page cache

**Found by** an independent audit of the store, which tried [the fix before it](read-back-misses-damage.md).

**How it showed.** On ext4 with `data=journal`, a bit changed on the device below one of two nodes. `node remove` of the other found nothing, and the rows or the code were lost at the next boot.

**Cause.** That file system accepts `O_DIRECT`, and reads through the cache without a word.

**Fix.** Unless `statx` gives an alignment for direct reads, the cached pages are dropped before each read, in whole pieces of 2 MiB.

**Cost.** On such file systems, and before Linux 6.1, a scrub takes hot rows out of the cache. Pages that are mapped stay, and can still hide damage there.

**Test.** `a_file_system_that_answers_direct_reads_from_memory_is_not_believed` in `uncached`. It uses tmpfs, which also accepts the flag, since mounting ext4 needs root.
