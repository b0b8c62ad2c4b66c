# Guests could reach the cluster's own listeners at public addresses

**Found by** a reader of the manual, which left that to a firewall. A listener trusts some clients by their addresses, and a guest's connection comes from its node's.

**Cause.** The listeners were looked for only in networks that the operator had opened.

**Fix.** They are closed at any address. A node now reads its own addresses from its interfaces. It used to try a `bind`, which every address takes under `ip_nonlocal_bind`.
A node that listens on 443 would then have closed all of HTTPS.

**Cost.** A guest that calls its own cluster by a name that leads straight to a node needs `outbound.closed_ports` without the call port.

**Test.** `a_members_listeners_are_closed_at_a_public_address_too`, which dials nothing.
