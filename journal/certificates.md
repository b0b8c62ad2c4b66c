# Certificates beside their names

Certificates were files on each node. A node that joined or was replaced had none, said that it was ready, and failed its
share of all HTTPS calls. Nobody could copy millions of tenants' files to 400 machines either.

The options below were weighed by reasoning. Only the chosen ones were built, and the cost of a first handshake has not been measured.

## Where they lie

| Option | |
|---|---|
| On every node, fetched before `/readyz` | A million names are gigabytes on each node, and a new node waits for all of them. |
| In the service's shard | A handshake knows only the name, and a change of owner would span two shards. |
| **At the hash of the name, beside its binding** | Built. One entry checks the owner and stores the certificate, or changes the owner and drops it. A new node has nothing to load. |

An entry reads a busy name's row every 1.5 s, so that row has only the certificates' digests. The chain and the key are fetched when the digest changes.

A wildcard puts every tenant's HTTPS behind one shard. So a node that cannot read a row shows the certificate that it has kept. The price is that
a node which waits over 0.5 s for a shard can show a replaced certificate after the acknowledgment. Calls are still routed under the name's lease.

A node's file goes first only if it is valid for the name. With files always first, `default.pem` would hide every custom domain's certificate.
With files always last, clusters that use only files would wait for a shard in handshakes that never did.

## Which challenge

HTTP-01 needs a check on the path of every call, and takes `/.well-known/acme-challenge/` from guests. DNS-01 needs a tenant's DNS.
TLS-ALPN-01 stays inside the handshake, which reads the name's row anyway, and HAProxy already passes it on. The answer lies in that row, so
a flood of such handshakes is served from the lease. Each order waits 4 s for older leases to end.

## Who orders

A directory in each node's file would have brought the first problem back: the shards that a new node leads would silently stop renewing. So the
directory and the account's key are one row of cluster data.

Each shard has an index of due times, and its leader keeps the first in memory. A claim only moves a due time 10 s ahead, and the node that orders
moves it on. So a dead node needs no detection. Safety rests on the claim's token and on no clock.

A tenant's orders are paced when they come due, and not when its domains are added. Only then is there a time that a quorum of clocks has reached,
and that one rule also covers retries, and a loop of adding and removing a name.

## Wrong clocks

The [audit](audit.md) set all clocks 100 days ahead for 25 s, and every certificate expired. Orders came due, the node threw each new certificate away as expired, and the retry
was due in 100 days. One wrong clock was enough for the throwing away.

A certificate from the authority is now judged by no clock. If the shard's time lies outside its life, its renewal counts from its start, or a wrong clock would order one every 5 s.
For the way back, each order has a second index row with the time of its last change, and the latest of those shows a setback. Looking at the last due time would not:
a retry in 30 days and a renewal in 60 look alike there.

## Costs, and names with two hyphens

A cached certificate takes about 7 KiB, and a signature with RSA 4096 about 6 ms.

No new tenant can have `--` in its name, as the services of a tenant `shop--acme` would lie under `shop--acme.apps.example.com`, and could share its [cookies](../docs/security.md#cookies).
