# A componentize-js stream that stalled after a large chunk ended cleanly

**Found by** a tester of open issues, in 40 of 40 calls with a chunk of 300 kB.

**Cause.** The engine's warning sets a mark, which a sign of life clears. The wait for room in the engine's last flush counted as one, and so did an earlier chunk that was collected late.

**Fix.** Only the guest's own write clears the mark, or a wait for something other than room.

**Wrong guess.** We first noted the wait for one turn. But a turn can end without the guest being asked again.

**Tests.** `streams::a_body_that_its_engine_gives_up_is_broken_though_its_last_flush_waits`.
