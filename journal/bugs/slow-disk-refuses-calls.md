# A node whose syncs took seconds refused the calls that it held

**Found by** an independent audit of the tests, which saw that the scenario `slow-leader` left that node's calls out.

**Cause.** After a change, a route lease is renewed only once the node has applied it. A slow disk let the lease lapse, and the node went on taking calls until that moment.

**Fix.** Once a renewal has waited 300 ms to be applied, a node leaves new calls to others, if each of its shards is served by a replica with a much faster disk.

**Cost.** It is not ready meanwhile. A call that it took earlier and that runs for over a second can still end with the lease.

**Test.** The scenario `slow-leader`, which now allows no refusal through the slow node.
