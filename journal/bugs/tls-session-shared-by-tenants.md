# One tenant resumed another's TLS session

**Found by** an independent audit of guests. Two tenants called one HTTPS server, and the second came with the first one's ticket.

**Cause.** The node has one client configuration, and rustls keeps sessions by the server's name alone.

**Fix.** Outbound connections resume no session. A cache for each tenant would be one more table to bound.

**Cost.** Every new outbound connection makes a full handshake. We did not measure that.

**Test.** `outbound::no_tenant_resumes_anothers_tls_session`.
