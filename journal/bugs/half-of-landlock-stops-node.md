# With only a part of Landlock, a node started and never got ready

**Found by** an independent audit of the clients. If `landlock_add_rule` or `landlock_restrict_self` failed, there was no refusal, and `--unconfined` did not help.

**Cause.** The node's check only created a ruleset. Its children went further, failed, and were started again for ever.

**Fix.** The check confines a thread of its own in the way that a child does. Children leave Landlock out if and only if that failed, and a node then runs only with `unconfined`.

**Cost.** None.

**Test.** `wall::a_node_runs_without_landlock_only_if_it_is_told_to`, for each of the three system calls.
