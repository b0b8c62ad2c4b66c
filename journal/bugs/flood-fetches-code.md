# A flood that filled every node made them fetch code

**Found by** a run on 39 machines. In the simulator, 12 nodes under such a flood made 1,253 copies of code in 3 s, and served no more calls than with no outposts at all.

**Cause.** A refused call heats its service, so that one with few and heavy calls spreads too. An entry did not ask whether it had room itself.

**Fix.** A node opens no outpost for a tenant within half a second of refusing, for overload, one of that tenant's calls that it was to run itself. The same flood now copies nothing.

**Left.** In a large cluster an entry runs few of its own calls, so it may open some outposts before it sees such a refusal. The fix ran only in the simulator.

**Test.** `a_flood_that_fills_every_node_makes_none_fetch_code`.
