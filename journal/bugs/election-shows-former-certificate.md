# In an election, a domain was served under its former owner's certificate

**Found by** a tester who followed a reading of the code. With one node frozen, 26 of 36 handshakes showed a certificate that had been deleted 10 s before.

**Cause.** If a name's row took over 0.5 s, a node showed whatever it had kept, of any age. A failed fetch did the same.

**Fix.** Only the operator's certificates are such spares. That of a tenant's domain needs its row, as the calls to it do anyway.
The server's own lease on a fetched certificate is gone too: one that differs from the row is fetched again.

**Cost.** In its shard's election, a handshake for a quiet domain waits up to 2 s. In a longer outage it fails, where before its calls were refused.

**Test.** `hidden_pause::a_node_whose_clock_stood_still_gives_a_domains_former_service_nothing` shakes hands with a node that can read no row.
