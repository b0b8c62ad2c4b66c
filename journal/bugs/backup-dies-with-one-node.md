# A backup ended when one node died between its probe and its request

**Found by** an independent audit of the operator's tools. It exited 3, and said to start the cluster.

**Cause.** A refused connection was repeated only if that very request had reached a node before.

**Fix.** The client remembers that any server has answered, for the whole command.

**Cost.** A command whose cluster goes down halfway fails 6 s later.

**Test.** `client::a_node_that_goes_away_between_two_requests_is_tried_again`.
