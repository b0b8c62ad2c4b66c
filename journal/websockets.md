# Holding connections while their services are dormant

**The problem.** A chat had to poll, and 1,000 idle clients used 1.6 cores. An event stream held a cell, and 926 KiB if it was JavaScript's.
A service that nobody calls must cost almost nothing, and a client that only listens is not calling.

## What guests see

| Option | For | Against |
|---|---|---|
| A new import for sockets | Typed | Both WASIs, the engine and Python would each grow, and no deployed toolchain has it |
| One object that has the sockets, as with Cloudflare's hibernation | Known | It pins a service to a node, and a deploy disconnects it |
| **WebSocket-over-HTTP and GRIP** | Each message is an ordinary call, so generations, fences, shares and records come for free. Libraries exist. | A call for each batch of messages |

The entry does not know a service's revision, and asking would add a round trip to each handshake. So it sends the `GET` on with a header that no client
can set, and the holder turns that into `OPEN` if the revision has `websockets`. The same place removes forged headers, so calls between services are covered too.
Removing them at the edge for everybody would have taken `Meta-*` from services that have nothing to do with this.

At first `Grip-Hold` acted for every service. That changed programs which have a Pushpin in front, and let a server whose response a guest passes on subscribe that guest's clients.
So the holder also marks the responses of a revision that has `websockets`, and the entry holds no other.

## No silent gap

The first design kept everything in the leader's memory: it sends a publish to each node that has subscribers, drops a node that does not confirm, and tells it so at its next renewal.
**That has a hole.** If the leader dies between the drop and the renewal, the next leader knows of no drop, and the node's sockets go on with a gap. Terms cannot show it either, as failed elections skip numbers.

| Option | Why not |
|---|---|
| Close all of a shard's sockets at each election | One dead node would disconnect most clients of the cluster |
| Drop a node only once its lease has ended | With renewals every 10 s, a frozen node stops publishes for 30 s. With a lease of 2 s, 400 entries renew with 400 shards all the time. |
| Commit each publish | A sync for each chat message, and tenants' messages in the log |
| **One stored count for each shard, the epoch** | Taken |

The leader raises the epoch before the first publish of its term succeeds, and before any succeeds after a session has ended. It tells only its sessions.
So a node that brings the epoch which the next leader found has missed nothing before that term. A shard without publishes writes nothing, and a split copies the row.
Within a term, a table of 65,536 classes of channels says which have had a publish since a node's cursor. Only those close.

Nothing is retransmitted. A gap, a silence, a broken link and a new leader all lead to the same step: join again, and close what was missed.

- **A deposed leader** could succeed without a subscriber that has joined its successor. So each publish waits for a round of heartbeats, [before its deliveries](bugs/unsubscribing-hid-a-gap.md). Publishes share rounds, and no clock is involved.
- **A young term's first publish** would close the sockets of every node that has yet to join, which far nodes do only at their next renewal. So it first tells all members, and waits 200 ms.
- **A publish is sent again** after an election, within its fence, and entries know a repeat by its token. Otherwise each move of a shard would fail the publishes in flight, and their guests would close their connections.
  An entry remembers tokens for 8 s, and a delivery that is 3 s late counts as missed.
- **Subscriptions go by channel,** and not by service as first planned. With a channel for each user, a publish would otherwise go to every node.
- **Deletions and suspensions** are read, and not pushed: an entry reads a service's route after each join, and when the leader hints at it. A pushed order could be lost with its leader.

## An idle connection

Hyper keeps two buffers of 8 KiB and a large task, and its upgrades keep our reader and writer too. So the connection lends hyper its socket, and takes it back.
The readers of `tungstenite` keep a buffer for good, so only its frame headers are used. Reads go to the thread's stack. Held streams leave hyper in the same way, except over HTTP/2.

## Deliveries

The core hands the driver one effect for each publish, with a shared, sorted list of sockets. An ID's upper bits name its thread, so each thread takes one slice of it.
A frame is encoded once for each thread, since one shared count would be a contended cache line for each delivery. Publishes that wait for the same sockets are joined, so a backlog costs one write.
An entry confirms a publish once its threads have handed it out, which paces the publisher, but after 200 ms at the latest, so that one tenant's backlog ends nobody's session.

## Figures

They are from `torpor-bench sockets`, one run each but for the last, with a development build. One node and its clients shared three cores of a busy machine.

| What | Torpor | Debian's Pushpin 1.36, before the same guest |
|---|---|---|
| 5,000 idle connections | 3.6 KiB each. The node took 0.024 cores with them, and 0.040 without. | Not measured |
| Echoes on 64 connections | 14,600 a second, with a median of 3.7 ms and 90 µs of CPU each | 1,200 a second, with a median of 50 ms |
| Two channels of 1,000, at 40,000 deliveries a second | It keeps up, with a p99 of 22 ms | 15,000 a second |
| The same, at 200,000 | 56,000 a second, with 10 µs of CPU each | Not measured |
| All 5,000 reconnect at once | It takes 0.9 to 1.4 s. In five runs, 20% to 100% of another tenant's calls succeeded, with a p99 of 0.8 to 1.5 s. | Not measured |

The last is a miss, also when the storm is one tenant's. It has two causes, which show apart once the clients hang up a second after they have connected.

| Another tenant's slowest call, in three runs | While 5,000 connect | While they hang up |
|---|---|---|
| The listener accepts all that it can | 155 to 243 ms | 220 to 490 ms |
| It accepts 64 for each pass of a thread, or after 50 ms | 39 to 44 ms | 190 to 660 ms |

New connections filled the call thread's queue before their tenant was known, plain ones too. The second cause is open: each socket that hangs up takes the thread in its order of arrival, and makes a call.
The table's row of reconnects was not measured again.
A node may open 20,000 files on that machine, and so holds about 9,800 connections. The target's 200,000 were not tried.

Autobahn's suite passes 240 cases and fails none. Four are "non-strict", as text is checked once its message is whole. Its cases for speed and compression were not run.
