# The audit of version 0.4.0

This version adds custom domains, certificates, static files, outbound TCP, records of calls and switches of the protocol. Their own tests share their
authors' blind spots. So a model that wrote none of them listed what the manual promises, read the new code, and tested it as a client.

## Method

Clusters had 3 to 12 real nodes on one machine, each node in its own network namespace. There were two kinds of test:

- **A record under random faults.** Clients deploy, call with and without keys, and use key-value data, while nodes are killed, frozen, cut off, wiped
  and put back in time. A checker then judges all that they sent and got against [the promises](../docs/promises.md).
- **Scripts aimed at one promise each,** written after reading its code. Every find below came from these.

The record under all faults has not been completed, because the rig failed when it added a node. A record with only killed cell hosts and reset links had no violation.
Certificates and switches were tested only before they were merged.

## What held

| Promise | Test |
|---|---|
| No call goes by a domain's earlier state | About 26,000 answers against 109 acknowledged changes, under faults, while other services were deleted and made again |
| Only its owner gets a name | Another tenant's proof, another name's, a deleted tenant's, and a DNS answer that comes after the deletion |
| Only its owner or the operator sets a certificate, and every node shows it | A frozen node, a wiped one, a new one, a takeover, a restore, and orders from Pebble under faults. No disk, log or backup held an uploaded key in clear. |
| A download has the bytes of one generation | 1,700 downloads across deploys, canaries, rollbacks, prunes and faults; 500 ranges at the edges of blocks and parts; a restore |
| No path leaves the folder, and no tenant gets another's files | Odd paths, false listings, and the digests of another tenant's uploads |
| A keyed call connects once, and nothing is written after a failure | About 4,000 requests under faults, against a server that timed each byte |
| Counts are exact, and only their tenant reads them | 600 calls matched by ID, revision and status; the next owner of a name, with a node frozen during the deletion |
| A switch of protocol fails no short call | Five switches, with one node killed, wiped, cut off or frozen in four of them. No call through the others failed, and the slowest took 1.1 s. |

## What was found

| Find | State |
|---|---|
| In a network that the operator had opened, guests could connect to the nodes' own call and control ports. Only `torpor up` closed them. | Mended |
| A backup with certificates could be restored without the key that seals them, and with no warning. | Mended |
| Routes match a path as it is sent, and files match it decoded. So `/%62/x` got the file `b/x` of the route `/`, past a component at `/b`. | Mended |
| The record through five switches, with killed cell hosts and reset links, had 211 late answers. 22 pieces of work after a response were cut with no line in the log. | Open |
| After `upgrade --confirm`, a node whose data folder is put back to before the upgrade does not start with the old program still installed. It says why. | [Mended](switching.md#a-converted-store-and-no-order) |
| A recovery that takes a shard back to before a tenant's deletion brings its services back. They answer calls with their secrets and data, though the name's next owner cannot read them by the API. | Known before, [documented](../docs/tenants.md#deleting), and open |

## Not tested

Separate machines, HAProxy, HTTP/2, the console, a change of engine, renewals of certificates, guests' name lookups, and the new features under wrong or paused clocks.
