# Idle connections had all of a tenant's new visitors refused

**Found by** an independent tester of overload.

**How it showed.** On an idle node of 1 GiB, 227 browsers kept their connections, and every further one got `overloaded`.

**Cause.** An idle connection kept its place in its tenant's share. Eviction began only when the listener was crowded, which one tenant's share never reaches. They also shrank other tenants' shares.

**Fix.** Before a request is refused for its tenant's share, connections that have been idle for 5 s are closed, the oldest first: its tenant's, and those of tenants that hold more. A proxy's stays, and so does one whose last answer is still in the kernel.

**First try.** Any idle connection gave up its place, and was closed unless it was used in the last 100 ms. A new tester showed three regressions. Busy clients then counted for nobody and filled the listener. A flood had another tenant's connections closed between two requests. And a slow download lost its end. The test that would have shown the first had been changed, as it seemed to assert the bug. It is restored.

**Cost.** A request can cross such a close, as at any close of an idle connection.

**Left.** More visitors within 5 s than the share holds are still refused.

**Tests.** `a_tenants_idle_connections_give_way_to_its_new_visitors_and_anothers_stays` and the two after it. `a_tenant_cannot_keep_every_connection`.
