# A refused upgrade left the disks full

**Found by** an independent tester of the operator's tools.

**How it showed.** The second copy of a node's code did not fit, so no node switched. Free space stayed at 20 of 300 MiB, and keys and writes were refused from then on.

**Cause.** Compiling ahead stopped only at a sixteenth of the disk, inside the reserve, and kept its folder for the next try.

**Fix.** It stops at the reserve, and a check that fails removes the folder. That is the new program's code, so it holds for a switch from 0.4.0.

**Cost.** A failed check compiles all again. A node whose reserve is in use cannot switch to another engine.

**Test.** `compiling_ahead_stops_at_the_reserve_and_gives_its_room_back`.
