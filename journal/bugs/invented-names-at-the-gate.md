# Invented tenants each got a share of the gate

**Found by** a review of what one tenant can do to another. On 12 nodes, beside a client that called another invented name each time, a real tenant succeeded 59 to 78% of the time.

**Cause.** A closed gate cuts the tenants with the most calls. Each invented name had one call, so the real tenant was the heaviest.

**Fix.** While the gate is closed, it notes the tenants whose services holders have found. Once a quarter of a tick's results are `service_not_found`, all other names count as one tenant.

**What we did not do.** Pooling unknown names at all times would make many small real tenants share one part, and each flooder keep its own.

**Left.** A real tenant is in the pool until one of its calls has got through. Invented names still get a share each of a node's seats and of its room for bodies.
The edge takes both before it has a route, so it could only pool the names that have had no result here. Those include every dormant service's tenant, whom one flooder would then shut out.
The fix was not run on 12 nodes.

**Tests.** `a_flood_of_invented_names_counts_as_one_tenant`. `invented_tenants_leave_seats_and_room_for_bodies_to_others` is an expected failure.
