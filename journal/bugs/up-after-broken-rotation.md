# `up` could not reopen its cluster after an interrupted rotation of the token

**Found by** an independent audit of the operator's tools. `up` got 401 from all nodes, and the rotation could not be run again without the
file that `up` writes when it is ready.

**Cause.** `up` knew only `operator.token`, which a rotation replaces last.

**Fix.** While it waits, `up` goes on to the unfinished rotation's token after a 401, and writes the one that all nodes take. The advice
after a 401 names an open rotation.

**Cost.** None.

**Test.** `rotation::up_reopens_a_cluster_whose_new_token_only_some_nodes_have_taken`.
