# A refused upgrade left the disks full

**Found by** an independent tester of the operator's tools.

**How it showed.** The second copy of a node's code did not fit, so no node switched. Free space stayed at 20 of 300 MiB, and keys and writes were refused from then on.

**Cause.** Compiling ahead stopped only at a sixteenth of the disk, inside the reserve, and kept its folder for the next try.

**Fix.** It stops at the reserve, and a check that fails removes the folder. That is the new program's code, so it holds for a switch from 0.4.0.

**Cost.** A failed check compiles all again. A node whose reserve is in use cannot switch to another engine.

**Test.** `compiling_ahead_stops_at_the_reserve_and_gives_its_room_back`.

**That was not enough.** A second tester had another member fail the check. Those that had passed kept their copies, down to the reserve, and a heavy tenant is refused well before that.
The copy must now also leave what a tenant that holds everything would need, or else as much as it took. So a small copy never blocks a switch on a tight disk.
Freeing the copies at the refusal was passed over: 0.4.0 has no order for that which does not also confirm, and `--prepare` keeps them on purpose.
Test: `a_large_copy_of_the_code_is_afforded_only_if_a_tenant_that_holds_everything_is_admitted`. Only the tester's script shows it on real nodes.
