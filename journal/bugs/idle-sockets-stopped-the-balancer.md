# One tenant's idle WebSockets stopped the shipped balancer

**Found by** a tester. With 8,192 sockets open, HAProxy accepted nothing, while the nodes had room for many more.

**Cause.** `maxconn` was fixed from before connections could be held, and no tenant had a share of it.

**Fix.** It is 24,576 for each member, which is below Linux's ports for one destination, or what the limit on open files allows. A larger number alone would only move the wall, so a table counts each tenant's
connections, and one that holds seven times what is free is refused. Leaving `maxconn` to HAProxy was the first plan, but no rule of version 2.6 can read the number that it chooses.

**Cost.** One more look-up for each request. A tenant alone gets seven eighths. The tenant is the host's second label, so an unlisted domain or an invented name counts as one of its own, and a connection that names no host counts for nobody.

**Test.** `one_tenants_sockets_leave_room_for_others_at_the_shipped_balancer`.
