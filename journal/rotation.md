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

Open links are not cut, since that would fail the calls on them. The price is a restart after a theft.

**What was guessed wrong.** A real Prometheus refused every node: a member's certificate had only its own name, so each target
would have needed a job of its own. Certificates now also carry `torpor.internal`.
