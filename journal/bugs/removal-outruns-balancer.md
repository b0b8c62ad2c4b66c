# A removal refused the calls that a balancer still sent

**Found by** following the manual under load, behind the shipped HAProxy. Shrinking from 12 nodes to 5 refused 136 of 9,847 calls.

**Cause.** A node that was being removed failed `/readyz` and refused new calls in the same instant, and HAProxy needs two checks to notice.
A connection that HAProxy passes on untouched, as for TLS, stayed at the node for good, and got only refusals.

**Fix.** The node gives the notice that a stop gives. It takes calls for `stop_notice` after it has given up its last shard, then ends its connections gently, and refuses calls 2 s later.
It goes on listening, so that a late client is told why.

**Not taken.** Leaving drained nodes out of the generated configuration: that takes up to 15 s, moves no open connection, and helps no other balancer.
Failing `/readyz` in a drain: a drained node is a good entry, and `remove` needs no drain before it.

**Cost.** Removing a running node takes 7 s longer. A dead one takes no longer.

**Tests.** `a_removal_costs_no_call_and_leaves_no_connection_at_the_node`, with a real HAProxy, and in the simulator
`a_node_that_is_being_removed_is_not_ready_and_takes_calls_until_its_notice_ends`. The simulator's scenarios give no notice, so they still meet the refusals.
