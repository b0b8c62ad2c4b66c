# A removal waited for room, and did not say so

**Found by** reading, while fixing [moves onto full disks](replacement-fills-disks.md).

**How it showed.** While every node that could take a replica was short of room, `node remove` printed one count of groups and then nothing.

**Cause.** Only the root's leader knew why it planned no move.

**Fix.** A member's status says if it is given no replica because its disk is short or hangs, also during a rest that the root has ordered. `cluster status`, `node drain` and `node remove` print that.

**Cost.** The root's leader names the resting members in its heartbeats.

**Test.** `a_disk_that_had_no_room_for_a_while_soon_gets_copies` checks the status.
