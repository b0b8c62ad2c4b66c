# A backlog of jobs keeps a tenant's only cell from its ticks

**Open.** The ticks are recorded as refused, so no answer is wrong. It has no test yet.

**Found by** random seed 70008310 on `73ebb0dd`, as `NoProgress`. A schedule with a grace of 1 s had each tick refused for 10 s.

**Cause.** The cluster was one node with two cells, of which one is kept for callees. The service's own jobs held the other, and each attempt began within milliseconds of the last.
Jobs leave cells free for callers, but with one cell there is none to leave. Each tick was tried 11 times within its grace, and found the cell taken each time.

We did not check whether a tenant with more cells can meet this.
