# The scenario `impatient-key` fails in about one seed of 500 (open)

**Found by** a sweep of seeds that CI does not run.

**How it showed.** With disks that are 10 ms slow, a call with a key and a deadline of 17 ms got `overloaded`, which the scenario forbids on an idle cluster. It had not run, and was told that its key is undecided.

**Cause.** In the one seed that we traced, the entry forwarded the call, and that holder could not read the route from its disk in time. The scenario warms the route only at the entry.

**Open.** No fix was tried. Either such a refusal needs another code, or the scenario should warm the route on every replica.

**Test.** `an_idle_cluster_is_not_overloaded_because_a_route_is_slow_to_read` in the simulator is expected to fail.

**Later.** The scenario passed 3,000 seeds of 0.4.0 and 4,900 of a later build. The cause is unchanged. A fix to try: answer `route_unavailable` if the call's own deadline ends the wait while few routes are being read.
