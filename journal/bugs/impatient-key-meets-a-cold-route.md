# The scenario `impatient-key` fails in about one seed of 500

**Found by** a sweep of seeds that CI does not run.

**How it showed.** With disks that are 10 ms slow, a call with a key and a deadline of 17 ms got `overloaded`, which the scenario forbids on an idle cluster. It had not run, and was told that its key is undecided.

**Cause.** In the one seed that we traced, the entry forwarded the call, and that holder could not read the route from its disk in time. The scenario warms the route only at the entry.

**Fix.** If the call's own deadline ends the wait while under 32 routes are being read, it gets `route_unavailable`. No design could run it before its route is read.

**Test.** `an_idle_cluster_is_not_overloaded_because_a_route_is_slow_to_read` in the simulator.
