# One tenant's hot services kept another's from spreading

**Found by** a review of what one tenant can do to another, and then shown in the simulator.

**Cause.** A node fetches the code of at most eight hot services at once. One tenant with many could take all eight, again and again.

**Fix.** A tenant gets another of those places only while it has fewer than are free. The usual rule for shares would not do, as it gives a lone tenant all of a pool of eight.

**Cost.** A lone tenant's services spread four at a time to a node.

**Test.** `a_hot_service_spreads_while_another_tenants_many_fetch_their_code`.
