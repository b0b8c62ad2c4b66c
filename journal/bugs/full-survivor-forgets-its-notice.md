# A recovery on a full disk never stored its notice

**Found by** an independent tester of the operator's tools.

**How it showed.** After a rotation of the certificates and a restart of the survivor, the members that were shut out became ready, and confirmed writes that the cluster never got.

**Cause.** A failed write was logged, and never repeated.

**Fix.** The data folder has a spare of 32 KiB, into which the notice is then written. A copy that still fails is written again each second.

**First try.** The spare was deleted to make room. A new tester showed that a node which is not root then gets none, as ext4 refills root's reserve. Each retry also wrote the sound copy again.

**Not taken.** Refusing to take part until the notice is stored would stop a recovery on a full disk, which works today.

**Left.** A node that has had no room since before its start has no spare. If it also restarts before it gets room, it has only its own word, which a rotation voids.

**Cost.** 32 KiB on each node.

**Test.** `a_notice_that_could_not_be_written_is_stored_once_it_can_be`.
