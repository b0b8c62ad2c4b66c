# The audit of version 0.4.0

A feature's own tests share its author's blind spots. So a model that wrote none of the product listed what the manual promises, read the new code, and tested it as a client.

## Method

Clusters had 3 to 12 real nodes on four shared cores of one machine, each node in its own network namespace. There were three kinds of test:

- A record of all that clients sent and got under random faults, which a checker judged against [the promises](../docs/promises.md).
- Scripts aimed at one promise each, written after reading its code. Nearly every find came from these.
- The 154 scripts that showed earlier audits' finds.

## The record under all faults

Clients deploy, roll out, roll back and delete. They call with and without keys, over HTTP/1.1 and HTTP/2, with and without TLS, and by custom domains. Guests write data, call each other, work after their response and run on schedules.

Each record has all 25 kinds of fault, two at a time while the cluster grows and shrinks:

| Of | Faults |
|---|---|
| A node | Killed, stopped, rebooted, frozen briefly or for 15 s, paused with its clock, flooded, added, removed |
| Its cell hosts | Killed, frozen |
| Its disk | Wiped, put back in time, stalled, a power cut |
| The network | A node cut off from all, from some or from one; loss in one direction or the other; resets; random loss; a narrow link |
| All nodes at once | A crash, a power cut |

| Build | Calls | Of those, succeeded | Changes | Key-value operations | Lost or wrong | Late |
|---|---|---|---|---|---|---|
| `ced1df6c`, beside a second cluster and builds | 27,345 | About half | 745 | 6,542 | 0 | 59, by up to 1.3 s |
| `3441fed1`, with large bodies too | 58,533 | About 70% | 1,220 | 22,100 | 0 | 0 |

Two more records of `fcd1dd70`, with 76,607 and 66,957 calls, had nothing lost or wrong. Each had one late answer, by 0.24 and 0.10 s, whose cause we did not prove.
In the first, ten guests also began at a thaw, 3 to 8 s after their client's deadline. We infer that the client had held their heads behind large HTTP/2 bodies, so that they had not arrived.
In a test aimed at that, none of 456 requests that had arrived ran, and 104 of 120 that were held back did. For the second record the rig measured this, and the checker excused only such calls. Nobody has reviewed that change.

At first the checker found no late answer in either. But of 26 faults that we planted in a record, it missed one: the late answer. It excused all time in which the client
had stalled, which was 95% or more of each run. Now it excuses 100 ms and the stalls at a call's two ends, and finds that fault. It still does not prove the promised 50 ms.

For 50 of the 59 late answers, `Server-Timing` shows an end within 100 ms of the deadline. We take the starved cores for the cause, as the client stalled for up to 2.7 s, but did not prove that.

The checker also excused 11 calls that began after their deadline behind an entry whose clock stood still. The rig's kernel received them during the pause, which that of a paused machine would not.

## What else held

These were tested on `ced1df6c` or later:

| Promise | Test |
|---|---|
| A thawed node runs no call whose deadline has passed | 30 freezes, each soon after a stall, on old and new connections |
| A recovery undoes no suspension or deletion of a tenant | Six cases on ten nodes, with deploys, rollbacks and reads repeated through the outage. The seventh is open, below. |
| No refusal hides a run whose outcome has expired | Two nodes frozen for 70 s, with 36 keys whose outcomes duplicates had got |
| A switch keeps deadlines, to within 150 ms | 22 switches with short deadlines, junk, split heads, pipelines and late bodies, 8 of them beside 1,900 idle connections |
| Export sends each call and line once, and no secret | 980 calls on seven nodes, decoded by OpenTelemetry's Python package and matched by ID, trace, parent, tenant and status; a stop of each of three nodes |
| No receiver harms a node | One that resets, stays silent, redirects, sends junk or an endless answer, or asks for an endless wait |

These were tested on earlier builds of this version, and not again:

| Promise | Test |
|---|---|
| No call goes by a domain's earlier state | About 26,000 answers against 109 acknowledged changes, under faults; a node whose clock stands still |
| Only its owner gets a name | Another tenant's proof, another name's, a deleted tenant's, and a DNS answer that comes after the deletion |
| Only its owner or the operator sets a certificate, and every node shows it | A frozen node, a wiped one, a new one, a takeover, a restore, and orders and renewals from Pebble under faults. No disk, log or backup held an uploaded key in clear. |
| A download has the bytes of one generation | 1,700 downloads across deploys, canaries, rollbacks, prunes and faults; 500 ranges at the edges of blocks and parts; a restore |
| No path leaves the folder, and no tenant gets another's files | Odd paths, false listings, and the digests of another tenant's uploads |
| A keyed call connects once, and nothing is written after a failure | About 4,000 requests under faults, against a server that timed each byte |
| Counts are exact, and only their tenant reads them | 600 calls matched by ID, revision and status; the next owner of a name, with a node frozen during the deletion |
| A key has one outcome through the shipped HAProxy | Faults, and switches that change the engine |

## What is open

| Find | State |
|---|---|
| For under a second after a recovery, the next owner of a tenant's name replayed the deleted owner's outcomes. A request needs the same key, body and credentials. | [Documented](../docs/tenants.md#after-a-recovery) |
| While builds crowded the cores, two runs of about ten switches had 27 and 52 wrong answers. Nearly all were late, by up to about 0.5 s. The same load without switches had none, nor had switches on quieter cores. | The client itself stalled for 0.4 s, so we do not know the node's part |
| A record through five switches on crowded cores had 4 late answers in 13,150. Three overran only their service's `timeout`, and one its deadline by 0.1 s. | The former is [documented](../docs/upgrading.md#what-clients-see) |
| A switch closes idle TLS connections, and a request that is sent on one just then gets no answer. That seems to have hit 6 of 13,150 calls in five switches. | The closing is [documented](../docs/upgrading.md#what-clients-see) |
| A SIGTERM in the first moment of the next program kills the node, which so does not exit with 0. | [Documented](../docs/upgrading.md#stopping) |
| While the receiver of the export is away, calls to invented tenants fill the queue of spans, as each name gets a share. A quiet tenant lost 50 of its 98 spans. A real tenant's flood cost it none. | Open |

## What was mended

| Find | Mended by |
|---|---|
| In a network that the operator had opened, guests could connect to the nodes' own call and control ports. | `84dc6e05` |
| A backup with certificates could be restored without the key that seals them, and with no warning. | The restore needs the key |
| Routes match a path as it is sent, and files match it decoded. So `/%62/x` got the file `b/x` of the route `/`, past a component at `/b`. | `8870c482` |
| A switch answered calls late, and cut work after a response with no line in the log. | `bf46f5c1`, `a369c168`, `8dcd03bb` |
| After `upgrade --confirm`, a node whose data folder was put back to before the upgrade did not start. | [Switching](switching.md#a-converted-store-and-no-order) |
| A SIGTERM during a switch was lost, and the node ran on. | `3441fed1` |
| A recovery brought a deleted tenant's services back for good. After the first fix, a deploy could still land on one and keep its secrets and data. | `d81c2139`, `4781487c` |
| After wall clocks had jumped ahead and back, certificates expired. | `882daf5f` |
| A node that froze soon after a stall ran calls whose deadline had passed. | `5a1cf06f` |

## Earlier finds

On `3441fed1`, the 154 scripts ran six at a time:

| Scripts | Result |
|---|---|
| 146 | Right. For one of them the rig failed to set its network up, so it was run again. |
| 4 | Show known limits: three of [components from componentize-js](../docs/javascript.md#components-from-componentize-js), and `lease_lost` for a key [after a recovery](../docs/backup.md#what-may-be-lost). |
| 4 | Cannot set their case up any more, so they prove nothing |

## Changed tests

We read every hunk that changes or removes a test's line from `192a59ab` to `3441fed1`, and found none that loosens a test to let it pass. These changed what they require:

| Test | Change |
|---|---|
| A queue closes the gate | It was rewritten for the window, and admits 30 to 100 calls of 1,000 in place of 50 to 250. Its part on refusals is now a test of its own. A call may wait one whole tick, and not just under one. |
| Domains count toward storage | The quota is a byte under three domains, in place of exactly two. The third is still refused. |
| A repeated erasure | It succeeds in place of `conflict`. The next owner's service must still stay. |
| The checker of secrets, and the bound on kept code | Both make room for static files, and are as before for guests. |
| The log line of work that a switch cuts | A switch in which that work was stopped for another cause is now tried again, and no longer fails the test. |

We also read `2b601e88`. It loosens the check of firings by the time for which a holder's clock stood still, which the promises allow.

## Not tested

- Separate machines, machines that are really paused, and more than 12 nodes under all faults.
- The profile-guided program that is shipped. These builds had no LTO.
- A switch under all faults, and export while nodes crash, over TLS or to a real collector.
- In the records: availability, streams, tenants' tokens and quotas, wrong wall clocks, and guests in JavaScript or Python.
- The keeper of a large node's core, the delayed refusal of large bodies, and the console.
