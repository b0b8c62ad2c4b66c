# One clock that was a little ahead fired ticks early

**Found by** an independent audit of the core. With one clock of three 220 ms ahead, the shard that this node led fired 214 ms early. A clock that was 400 ms ahead had no effect, so no test of wrong clocks had seen it.

**Cause.** A peer's reading is late by its transit. To make up for that, a leader preferred its own if it was within 250 ms of the quorum's.

**Fix.** The quorum's reading counts, always.

**Cost.** A tick is late by the transit from the nearest replica.

**Test.** `wall::tests::one_clock_that_is_a_little_ahead_moves_no_time_forward`.
