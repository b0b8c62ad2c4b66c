# Two fresh seeds failed by the simulator's own faults

**Found by** our sweep of 100,000 seeds. An independent tester traced both.

**How it showed.** In seed 3034626 of `c180eaa9`, a guest ran while its machine was paused. In 3006183, the checker gave up its search for an order of one key's accesses.

**Cause.** A pause skipped a cell host that was frozen already, so that thawed within the pause. The search ended at 500,000 states, and that seed needs more.

**Fix.** A freeze now prolongs one that would end sooner. The search goes on to 20 million states, so it judges more and excuses nothing.

**Cost.** None.

**Test.** Both seeds have changed their meaning since, so neither has a test of its own.
