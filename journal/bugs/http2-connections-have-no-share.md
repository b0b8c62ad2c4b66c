# One tenant's running calls over HTTP/2 shut out all new connections

**Found by** a review of the admitted limits, and then shown against a listener with 4 MiB.

**Cause.** Only HTTP/1 connections counted toward a tenant's share, and each as if it had no TLS. A connection with a running call is not closed to make room, so those with HTTP/2 or TLS filled the
listener's memory, and every newcomer got `overloaded`. Where memory was the tighter bound, the exception for a tenant with few connections also went by the other bound, and so could cover any number.

**Fix.** Every connection counts for the tenant of its latest request, and by its size. The exception is a sixteenth of the tighter bound.

**Left.** A client can move a connection that has running calls to another name with one more request, as with [invented names](invented-names-at-the-gate.md).

**Cost.** An HTTP/2 request whose tenant is not that of the one before takes a lock twice. A tenant with nearly all of a listener's connections is now refused over HTTP/2 too.

**Test.** `one_tenants_running_calls_over_http2_leave_connections_to_others`.
