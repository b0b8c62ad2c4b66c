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
  An entry remembers tokens for 10 s, and a delivery that is 3 s late counts as missed.
- **Subscriptions go by channel,** and not by service as first planned. With a channel for each user, a publish would otherwise go to every node.
- **Deletions and suspensions** are read, and not pushed: an entry reads a service's route after each join, and when the leader hints at it. A pushed order could be lost with its leader.

## An idle connection

Hyper keeps two buffers of 8 KiB and a large task, and its upgrades keep our reader and writer too. So the connection lends hyper its socket, and takes it back.
The readers of `tungstenite` keep a buffer for good, so only its frame headers are used. Reads go to the thread's stack. Held streams leave hyper in the same way, except over HTTP/2.

A listener counted tenants' shares in whole places of 24 KiB, so a socket of 3.6 KiB took one of those, and 24 nodes of 4 GiB refused part of 200,000. A connection now counts by its part of the tighter bound, in sixteenths of a place.
Smaller whole places would have rounded an ordinary connection up to as much as twice its size. One node of 3,900 MiB held 3,369 sockets of two tenants, and now holds 9,915. Both tenants' calls still succeed then.

## A record on real processes

A model that had not written this code recorded 90 clients of WebSockets and event streams, and 18 publishers, on four nodes for twice 150 s.
Nodes were killed, stopped, frozen, and cut off in one or both directions, and services were deployed. In 457,000 deliveries on 817 connections and 55,000 echoes it found no silent gap, no repeat, no wrong order and no delivery of a refused publish.

With a quota of 60 connections, a burst of 50 at each of three nodes left 110 open after 5 s, and 60 after 14 s. The machine was very busy.

## Deliveries

The core hands the driver one effect for each publish, with a shared, sorted list of sockets. An ID's upper bits name its thread, so each thread takes one slice of it.
A frame is encoded once for each thread, since one shared count would be a contended cache line for each delivery.
An entry confirms a publish once its threads have handed it out, which paces the publisher, but after 200 ms at the latest, so that one tenant's backlog ends nobody's session.

A write to a loopback socket takes about 10 µs here, so one write for each delivery allows 100,000 a second for each core. The first design joined the publishes that waited for the same sockets, to get beyond that.
It never did: a publisher waits for its last publish, which was confirmed only as its last sockets wrote. And publishes to different channels cannot be reordered, as a socket may have both.
Now messages go into the mailboxes at once, and only the waking of the sockets' tasks waits its turn. Whatever has come by then leaves in one write. Handing out pauses when a mailbox has a whole write's worth, so that no reader is closed for the node's own delay.

| 4,000 sockets, offered 400,000 deliveries a second | Deliveries a second | CPU for each | p99 |
|---|---|---|---|
| Waking as it hands out | 42,000 | 14.7 µs | 25 s |
| Waking later | 388,000 | 1.9 µs | 332 ms |

A thread that keeps up still makes one write for each delivery, and adds no delay.

## Storms

Each handshake and each hang-up is a call. When 5,000 clients of 100 tenants reconnect, those 10,000 calls filled three queues in turn.

| Another tenant, with 1,000 calls a second | Its calls that succeeded | Their p99 | The storm took |
|---|---|---|---|
| The listener accepts 64 connections for each pass of a thread | 84% | 576 ms | 1.5 to 1.7 s |
| Eight hang-ups are under way at a time, for each thread | 93% and 94% | 502 and 110 ms | 1.1 to 2.4 s |
| Handshakes share those places | All of 26,839 | 41 ms | 4.5 to 5.0 s |

We had taken the thread's queue for the whole cause. But the failures that remained came from the cell host: it shares its CPU between 101 busy tenants, so the bystander was over its share, and was rightly refused.
Fair shares do not help against a storm of many tenants. Such calls can wait, as no user sees a close and a reconnect may take seconds. So they go only as fast as they are answered, which makes the storm last longer.
A call gives its place up after 20 ms, so that slow handlers hold up nobody.

An event stream's first request cannot be told from any other `GET`, and so does not wait. Only its end does.

## Quotas

| How to bound a tenant's connections | Why, or why not |
|---|---|
| Ask the tenant's leader at each handshake | A round trip for every tenant's clients, and none while that shard is down |
| The shares of `concurrent_calls` | Each node would renew them every second, for connections that are idle for days |
| **Each node may hold what the others leave, and closes its newest beyond that** | Taken. An idle node tells its count every 5 s. The same step applies a quota that is lowered. |

A burst at several nodes passes the quota until each has its next grant. The leader counts only what it has allowed, so the excess is closed where it came last.
That is slower than it should be: a burst at three nodes left 110 open under a quota of 60 after 5 s, and 60 after 14 s. It is not traced.
Deliveries are known only once a publish has succeeded. So they are a debt of the node that published, as CPU is, and no publish is cut short, which would break the promise.
An open socket is billed every 9 to 10 minutes, since each bill writes its service's row.

Random seeds draw both quotas. At their end they set `connections` to half of what is open, and the planted bug `SocketsBeyondQuota` shows that this is checked.

## Figures

[Earlier figures](earlier-figures.md#websockets-before-060) has three runs on a quiet machine. These are from `torpor-bench sockets`, one run each, with a development build. One node and its clients shared three cores of a very busy machine. Pushpin 1.36 is Debian's, in front of the same guest, with no limit on its rate.

| What | Torpor | Pushpin |
|---|---|---|
| An idle connection | 3.9 KiB, and 12.2 KiB with TLS. No CPU shows with 5,000. | 63.7 KiB |
| Echoes on 64 connections | 13,300 a second, with a median of 4.2 ms and 100 µs of CPU each | 1,440 a second, with 46 ms and 1,440 µs, of which 1,080 µs are its own |
| CPU for a delivery that has a write to itself | 10 to 15 µs | 138 µs |

A node may open 20,000 files on that machine, and so holds about 9,800 connections. The target's 200,000 were not tried.

Autobahn's suite passes 240 cases and fails none. Four are "non-strict", as text is checked once its message is whole. Its cases for speed and compression were not run.
