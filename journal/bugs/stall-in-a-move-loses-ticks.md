# A stall during a move or a stop still loses ticks

**Found by** an independent tester of the fixes for schedules. A leader's disk stalled for 7 s while a node joined, or while it got SIGTERM. Its due ticks never ran.

**Cause, by reading.** A move drops the claim that is not yet applied (`group.rs`), and a stop does not wait for it (`schedule/former.rs`).

**Open.** Nothing has been tried, and it has no test yet.
