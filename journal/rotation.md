# Rotation

**Problem.** Members' certificates and the operator's token were fixed at the founding. A stolen `ca.key` or token could be
voided only by founding a new cluster.

| Option | For | Against |
|---|---|---|
| Short-lived certificates that nodes renew | No operator needed | Some node must hold a signing key, so a machine that is broken into could admit others |
| Certificates that expire, renewed by the operator | What auditors expect | A missed date cuts every link, and the listener through which it would be renewed. Wall clocks may jump, too. |
| The trusted set in the root's log | Absent nodes catch up | They need a link to catch up, which needs the new trust. It also fails while the root is down. |
| Copying files, three rounds to each node | No new request | The order is the operator's to get right, and a mistake partitions the cluster |
| **Signed updates, sent to each node by the command** | One command, and a node refuses a step out of order | Every member must answer |

These were weighed, and only the last was built. Renewing members' certificates under the same authority was dropped: without
expiry or a list of revocations, it voids nothing.

Each update has a signature by the old authority and by the new, so the command keeps no record of how far it got. It starts
from the first step again, which is harmless. The key of secrets is derived from `ca.key`, so that file stays and only stops signing.

## Dates, and whose names count

Certificates that never expire still carry two dates, 1975 and 4096, and a machine without a clock battery starts in 1970, so it could link to nobody. Earlier
dates would mend only new certificates. Members' certificates are checked as of a fixed time instead.

A member's certificate is good at any address. Clients first granted that to any name under `torpor.internal`, which a company's authority can sign too. Granting
it only with a cluster file would have broken tenants, who have just `ca.pem`. So it is checked against those authorities of the user's file that a cluster made.

## Old credentials that come back

Each node had the token's digest only from its own files. On real processes, a node that was made again from its join token took the
old token, and minted tenants' tokens with it. A restored volume did the same. And a link that was open outlived its authority.

| Option for the token | Verdict |
|---|---|
| The root's log holds the digest, and each request asks | `recover`, `cluster status` and `/metrics` are needed most when the root is down |
| The map carries it | Gossip is there, but the map is stored by position, and no signature guards it: one bad node could lock the operator out |
| **Each link begins with both ends' signed records, and the newer wins** | Built. Every member takes part in a rotation, so one peer that was not put back is enough. |

A join token's record opens nothing, since it may be of any age. A restarted node cannot be treated so: the last survivor must take
the token for `recover`. It waits 3 s for a peer instead.

Cutting each link after new certificates would fail the calls on it. So the same message, sent again, proves the new certificate inside the
session, by a signature over keying material that is exported from TLS. A seventh connection for each pair would have done too, at a
sixth more sockets and handshakes.

**What was guessed wrong.** A real Prometheus refused every node: a member's certificate had only its own name, so each target
would have needed a job of its own. Certificates now also carry `torpor.internal`.

## Requests that outlast their token

A token was checked when a request's head arrived. On real processes, a body that came 25 s after the revocation still deployed.

| Option | Verdict |
|---|---|
| Check again after the body | Built, and for reads also before the answer. But a change can then wait a minute for its code, and 10 s for a leader. |
| Commit the check and the change together | They lie in different shards, so this is a transaction across two |
| **Each check is a lease of 2 s on the change, and a revocation waits one out** | Built. Leaders already drop an ask that has expired, so the lease only shortens that time. |

The price is one more read of the token for each change, and 2 s for each revocation. A change that a leader took in time may still commit
later, but before anything that was asked of that shard after the acknowledgment.

## What a node keeps and checks

Each update names the credentials that it replaces, so one that arrives late undoes nothing. Members tell each other the newest token's digest, with the authority's signature, before anything else crosses a link. A node also keeps that digest in its data folder and beside its witness, in files that end in `operator-token-1.json`.
