# After a pause, a domain's calls went to its former tenant

**Found by** a tester, on real nodes, in three ways. A node was paused with its clock while a domain moved.

- Its peers restarted meanwhile. For 1.5 s, calls ran in the former tenant's guest.
- Calls with keys got the former service's outcomes, or a refusal that was recorded there.
- Even after the leap, handshakes showed the former certificate, and the former tenant could read the paths of refused calls.

**Cause.** A name lease with over 2 s left needed no check, as the holder would stop a call after so long a pause. But a restarted holder cannot, and a ledger answers before any check.
A name lease also outlasts the 2 s of silence after which any peer may check the clock. And no leap reached the edge's copies.

**Fix.** The exception is gone: a name lease counts only once the clock is checked up to its use. Any leap or fresh start ends all name leases, in the core and at the edge.
A handshake asks the core. The history hides the records of calls that came by a domain while the clock was in doubt, unless a generation took them.

Not taken: a check only before a dispatch to a stranger. A local call would still start the former tenant's guest, which can log the request.

**Cost.** A call to a custom domain, and a handshake that no file of the node serves, wait for one round trip to a peer. Those that arrive together share it. It was not measured.

**Left.** Such refusals still count in the former service's statistics. While a flood of lookups fills the node's room for them, a handshake goes by the copy.

**Tests.** `hidden_pause::a_node_whose_clock_stood_still_gives_a_domains_former_service_nothing`, and the scene `new_peers` of `domains`. That scenario catches `UncheckedNameLease` and `NamePastLeap`.
