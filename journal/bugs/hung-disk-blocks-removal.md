# One member's hung disk blocks the removal of another (open)

**Found by** an independent tester of the store.

**How it shows.** With one member's file system frozen, the removal of a healthy node had not ended after 90 s. It took 1 s with that
member killed. Nothing is lost.

**Cause,** from reading the code. A move is given up only if a learner is absent or short of room. One whose disk hangs is neither, and never
catches up.

**Not fixed.** Stop the node whose disk hangs. A fix could give up a move whose learner makes no progress, and avoid that node for a while.

**Test.** `a_removal_ends_beside_a_member_whose_disk_hangs` in the simulator is an expected failure.
