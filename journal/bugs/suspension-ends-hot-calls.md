# A suspension ended a hot service's running calls

**Found by** an independent tester of keys.

**How it showed.** Of 20 running calls on ten healthy nodes, the 10 at nodes that are no replicas got `lease_lost` between their two writes.

**Cause.** A suspended tenant's route is not cached, so no renewal of a sublease got an answer. One sublease covered both starting calls and going on with them.

**Fix.** A renewal waits for the route's read. If that finds the tenant suspended, the answer prolongs the run and lets nothing start. A deletion gets no such answer.

**Cost.** While such calls run, each renewal reads a row.

**Test.** `a_hot_services_calls_outlast_a_suspension_but_no_deletion` in the simulator.
