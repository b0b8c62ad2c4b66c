# The gate closed on a burst, and on jitter

**Found by** a review of tests that had been loosened. `traffic` had been allowed 0.2% of failures a second after a flood in place of
0.1%, and the test of a jittery way 2% in place of none. One seed in five or so came near the looser bound, or broke it.

**Wrong guess.** Everybody, and a comment in the scenario, took it for a gate that opens too slowly. A log of each round showed that
all gates were open half a second after the flood.

**Cause.** At two thirds of its capacity, a machine has a queue of 50 to 70 ms now and then, which drains by itself in about 200 ms.
One round of that closed its gate, and a gate that has just closed refuses everything until its next tick: some 40 calls. On a jittery way,
one unlucky round did the same.

**Fix.** A queue closes the gate only once it is over 120 ms long, or has stood for 250 ms. A flood passes the first mark about when it
passed the old one. Asking for two rounds in a row was tried first, and was not enough.

**Cost.** A mild overload queues for up to 250 ms longer before calls are refused. In the simulator, the p99 of successes in the first two seconds
of a flood is 400 to 470 ms, where one seed had 406 ms before. This was not measured on real machines.

**Later.** A flood is now [seen sooner](gate-closes-late.md), and a step in delay that meets a burst refuses nothing.

**Tests.** `a_burst_that_drains_by_itself_refuses_nothing`, `a_way_that_is_far_or_jittery_refuses_nothing`, and `traffic` with its first bound.
