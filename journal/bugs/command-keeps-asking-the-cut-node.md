# With one cut link, the command asked the same node again and again

**Found by** a tester of the operator's tools. 6 of 17 backups failed, though every shard had a leader.

**Cause.** Each attempt took the first node to say that it was ready. A node that is no replica of a shard stays ready when it cannot reach that shard's leader.

**Fix.** The command counts each node's failed attempts, and takes those with the fewest.

**Test.** `a_ready_node_that_has_failed_is_asked_last`.
