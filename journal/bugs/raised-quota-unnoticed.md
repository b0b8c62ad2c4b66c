# A store that had met a file system's quota never wrote again

**Found by** an independent audit, by reading the store's upkeep.

**How it showed.** In a test on a disk that refuses blocks while it reports free ones, as a user's quota does: after the quota was
raised, every write still waited.

**Cause.** A checkpoint that did not fit was tried again only once the file system reported more free bytes than before.

**Fix.** It is also tried again each time that the store rests, which a server does after 2 s without work.

**Cost.** On a full disk, one vain attempt every 2 s.

**Test.** `writes_go_on_once_a_quota_that_the_file_system_does_not_show_is_raised` in the store.
