# On slow disks, a move that keeps no replica refuses calls

**Found by** an independent audit of members and schedules.

**How it showed.** Five nodes grew to ten, with syncs of 200 to 400 ms. Of about 6,000 calls, 7 to 34 got `route_unavailable` after 500 ms, unrun. At 120 ms none did.

**Cause.** Only a replica that stays inherits a lease. If none stays, the heir's first lease takes a write of the map, an election and an entry, which is longer than a call waits for a holder.

**Not fixed.** Waiting longer would break the promised 500 ms. Planning each such move as two that keep a replica was tried. Two of the test's eight seeds still had one refusal each, which was not traced, so it was not kept.

**Test.** `no_call_is_refused_at_a_move_that_keeps_no_replica` in the simulator is expected to fail.
