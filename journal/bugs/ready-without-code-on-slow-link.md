# A node that is behind only with its code says that it is ready (open)

**Found by** an independent tester of the store.

**How it shows.** Behind a link of 8 Mbit/s, a replica was ready for about 40 s while it lacked up to five components, and refused 17 of
30 calls that its peers could have run. The last release does the same.

**Cause,** from reading the code. Missing code makes a node unready only after a start, or after its log fell behind. Entries are small and
arrive in time.

**Not fixed.** A fix could also count code that has been wanted for some seconds, or forward the calls that need it.

**Test.** `a_node_that_is_behind_only_with_its_code_is_not_ready` in the simulator is an expected failure.
