# A disk that had been full for moments got no copy for ten minutes

**Found by** a sweep of the scenario `churn`, in which removals stood still although every disk had room. Seed 132 of `backup` showed the same: a disk was full three times during one move, for 300 ms at most.

**Cause.** The root rests a node for which moves keep running out of room. It counted each time that the disk was reported full during any move, also several
times in one, and three made a rest of ten minutes.

**Fix.** Each move counts once. The first rest is 10 s from when the move is given up, and each further one is twice as long, up to ten minutes.

**Cost.** A disk that is really too small is tried six more times before the rests are as long as they were.

**Test.** `a_disk_that_had_no_room_for_a_while_soon_gets_copies` in the simulator.
