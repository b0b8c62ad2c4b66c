# After an outage, half of a storm's ticks were missed on an idle node

**Found by** a tester who checked records of real nodes against the promises.

**How it showed.** One tenant had 32,000 ticks due at one second, and the node came back 31 s later. Half fired at once. The node then idled for 28 s and reported the rest as missed.

**Cause.** A tick beyond its tenant's share was put off for as long as it was late. In the second half of its grace, that always passed the end.

**Fix.** A pause takes at most a quarter of the grace that is left. A half would let only seven tables of firings through in 29 s. A quarter lets about fifteen.

**Cost.** A tick whose tenant has its share throughout a grace of a minute is moved about 23 times, not nine. The shortest pause is still 250 ms, so a tick that is put off in its last 250 ms is missed.

**Test.** `a_late_tick_that_is_put_off_comes_up_again_within_its_grace`.

**Formats.** Claims, rewinds and resumptions are new kinds of entry in store format 6. Until an upgrade from 0.4.0 is confirmed, leaders log the old kinds, which keep this bug.
