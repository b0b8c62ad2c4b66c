# A node that was behind only with its code said that it was ready

**Found by** an independent audit of the store.

**How it showed.** Behind a link of 8 Mbit/s, a replica was ready for about 40 s while it lacked up to five components, and refused 17 of
30 calls that its peers could have run.

**Cause.** Missing code made a node unready only after a start, or after its log fell behind. Entries are small and arrive in time.

**Fix.** A node has also fallen behind once one pass has spent 3 s on fetching code for its own shards. It then leaves calls to others until it lacks nothing.

**Passed over.** Counting how long any code has been wanted without a break. Under steady deploys that is always, and a learner's long copy would count too.

**Cost.** Such a node takes no calls meanwhile, if its peers can. In the first 3 s a call still waits there for its code.

**Test.** `a_node_that_is_behind_only_with_its_code_is_not_ready` in the simulator.
