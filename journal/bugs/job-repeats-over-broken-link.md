# One broken link made jobs run again after their success

**Found by** a tester's record of clients. With the link between a shard's leader and another replica down for 4 s, 7 or 8 of 400 jobs did all their work twice. Every node was up.

**Cause.** An attempt on another node is a forwarded call, and calls take no [detour](../detours.md). Its result was lost, so it counted as failed.

**Fix.** A holder remembers the attempts that have succeeded for other nodes in the last 4 s. After a break, and while the entry is reached through a relay, it repeats them on a lane that is relayed, and with its answer to a recall.
The entry waits 2 s for a recalled call anyway, and takes such a success whatever has become of its leases, as the work is done.

We did not relay attempts themselves. Each message of a call would then need to be repeated and told from its repeat.

**Cost.** Up to 4,096 small records on each node.

**Left.** A guest that is still running when the break shows is stopped, and its attempt has failed. A firing's success is not repeated, since a tick's outcome is fenced like a call's.

**Test.** `a_success_is_not_lost_with_a_link`.
