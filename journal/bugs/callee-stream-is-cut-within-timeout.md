# A callee's stream was broken by a pause shorter than the timeout

**Found by** a tester of streams. With a `timeout` of 30 s and pieces at 0, 3 and 31 s, the stream broke at 30 s.

**Cause.** Callees got their caller's new deadline only with a frame that came an eighth of the timeout after the last extension.

**Fix.** An extension that is put off is made at the next tick.

**Cost.** Up to ten small messages a second for each callee of a busy stream.

**Tests.** `relays::each_piece_gives_a_callee_the_whole_timeout_anew`.
