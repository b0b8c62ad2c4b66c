# An idle cluster recorded keys as `overloaded`

**Found by** an independent audit of clocks and deadlines.

**How it showed.** A third of the keys whose deadlines were about one commit long got `outcome_unavailable`, and then `overloaded` for good, with nothing else running.

**Cause.** The claim came back after the margins that are taken from the deadline had begun. Admission or the cell host then refused the call at once, in the words that they have for a call that waited.

**Fix.** If its claim left a call under 10 ms to start in, and that time is over, the key gets `deadline_exceeded` with `executed: no`. That is what it gets if the claim comes a little later.

**Not chosen.** A fix in each place that refuses. All of them record through `Keyed::record`.

**Cost.** None that is known.

**Test.** The simulator's `impatient-key`, which now tries every deadline from 10 to 49 ms.
