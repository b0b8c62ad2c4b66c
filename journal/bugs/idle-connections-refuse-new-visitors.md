# Idle connections had all of a tenant's new visitors refused

**Found by** an independent tester of overload.

**How it showed.** On an idle node of 1 GiB, 227 browsers kept their connections, and every further one got `overloaded`.

**Cause.** An idle connection kept its place in its tenant's share. Eviction began only when the listener was crowded, which one tenant's share never reaches. They also shrank other tenants' shares.

**Fix.** Before a request is refused for its tenant's share, idle connections give up their places, the oldest first. Those of a tenant that holds much are closed, unless they were used in the last 100 ms.

**Not chosen.** Giving the place back after each answer, which costs every call a lock that all threads share.

**Cost.** A request can cross such a close, as at any close of an idle connection.

**Tests.** `a_tenants_idle_connections_give_way_to_its_new_visitors_and_anothers_stays`, `idle_connections_take_nothing_of_another_tenants_share`. `a_tenant_cannot_keep_every_connection` had asserted the bug. Its connections now have calls running, and its numbers are the same.
