# One member's hung disk blocked the removal of another

**Found by** an independent audit of the store.

**How it showed.** With one member's file system frozen, the removal of a healthy node had not ended after 90 s. It took 1 s with that
member killed.

**Cause.** A move was given up only if a learner was absent or short of room. One whose disk hangs is neither, and never catches up.

**Fix.** A node tells its peers while a write has been under way for 5 s. It is then given no copy, and a move to it is given up after 10 s more.

**Passed over.** Giving up any move whose learner makes no progress. The leader cannot tell that from a slow snapshot.

**Cost.** An idle node's hung disk shows only once a move makes it write, so the first such move waits 15 s.

**Test.** `a_removal_ends_beside_a_member_whose_disk_hangs` in the simulator.
