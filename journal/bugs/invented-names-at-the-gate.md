# Invented tenants each got a share of the gate

**Found by** a review of what one tenant can do to another. On 12 nodes, beside a client that called another invented name each time, a real tenant succeeded 59 to 78% of the time.

**Cause.** A closed gate cuts the tenants with the most calls. Each invented name had one call, so the real tenant was the heaviest.

**Fix.** While the gate is closed, it notes the tenants whose services holders have found. Once a quarter of a tick's results are `service_not_found`, all other names count as one tenant.

**What we did not do.** Pooling unknown names at all times would make many small real tenants share one part, and each flooder keep its own.

**Left.** A real tenant is in the pool until one of its calls has got through. The edge has [its own fix](invented-names-at-the-edge.md).
The fix was not run on 12 nodes.

**Tests.** `a_flood_of_invented_names_counts_as_one_tenant`.
