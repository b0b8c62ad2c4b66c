# The copy before a recovery wanted room for the store's holes

**Found by** an independent audit of the operator's tools, by reading. A unit test then showed it: the copy of a store with 512 MiB of holes took that much more.

**Cause.** A store gives unused blocks back to the file system and keeps its length. The copy counted and wrote the whole length. So a node whose store had once been large could wait for room that it did not need.

**Fix.** Only the parts that hold data are counted and copied.

**Cost.** None.

**Test.** `the_holes_of_a_store_need_no_room_in_its_copy`.

**Since then.** [A recovery now shuts out whoever is absent](../recovery-notice.md). Two sides no longer merge, so the code and the tests for such a meeting are gone.
