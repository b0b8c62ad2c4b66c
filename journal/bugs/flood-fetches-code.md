# A flood that fills every node makes them fetch code (open)

**Found by** a run on 39 machines. In the simulator, 12 nodes under such a flood made 1,253 copies of code in 3 s, and served no more calls than with no outposts at all.

**Cause.** A refused call heats its service, so that one with few and heavy calls spreads too. An entry does not ask whether it has room itself.

**Test.** `a_flood_that_fills_every_node_makes_none_fetch_code` is an expected failure.
