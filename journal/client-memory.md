# The memory that clients make a node hold

Only bodies over 2 KiB were counted. Heads, streams, small answers and buffers were bounded for each connection, and those bounds multiplied
to hundreds of GiB.

## Measurements

One node with one core, sized for 4 GiB, on loopback of a busy 32-core machine. It starts at 44 MiB. *Before* is a release build, and *after* a
debug build. The peak is `VmHWM` of the node's own process. The wait is the longest of another tenant's small calls, each on a new connection.

| Flood | Peak before | Peak after | Wait before | Wait after |
|---|---|---|---|---|
| 13 HTTP/2 connections, each with 4,000 heads of 60 KB and no body | 5,141 MiB | 619 | 0.4 s | 0.04 s |
| 500 that write 4,000 requests each, and read nothing | 4,553, and two hosts killed | 209 | 13.7 | 0.3 |
| 1,500 of those | not run | 210 | | 0.8 |
| 500 that give no window | 5,234, and two hosts killed | 265 | 15.0 | 0.4 |
| 5,000 unfinished HTTP/1 heads of 500 KB | 2,680 | 264 | 3.5 | 0.7 to 2.7 |
| 2,000 unfinished HTTP/2 heads of 15,000 references | 2,190 | 340 | 2.9 | 2.9 |
| 14,000 uploads that stall at 64 KB | 2,036 | 670 | 0.9 | 1.1 |
| 200 connections with 2,000 `/readyz` each | over 9,700 | 202 | | |
| 4,200 idle control connections | 70, and 57 of 58 health checks failed | 87, and none | | |

The counts are estimates, since hyper does not say what it holds. What was resident came to at most 1.3 times what was counted, at the call listener.
At the control listener, whose budget is small, it came to 1.6 times that budget. An idle HTTP/1 connection takes 24 KiB, and one of HTTP/2 31 KiB.
Counting, pacing and [dating](unread-time.md) take 1.5 to 2% of the node's CPU in a debug build, for small warm calls.

## The choice

- **One budget, divided at the start.** In one pool, invented tenant names would leave nothing for connections, and a flood of calls nothing for deploys.
- **A seat covers a small call**, so a plain call takes no further lock. There are only as many seats as there is memory for.
- **Evict, do not refuse.** A bound alone gives all room to whoever came first and does nothing. The order is in [`edge/eviction.rs`](bugs/flood-cuts-a-transfer.md).
- **Pace what hyper reads.** It takes all that a socket has before it hands out a request. With 32 requests and 256 frames a poll, no connection holds a thread
  for long. That also keeps small frames of a body under the 2,048 at which hyper ends a connection, and for which it has no setting.
- **The core's own thread reads the hosts' beats.** Only call threads did, so one that was 5 s behind made healthy hosts look dead.
- **Large claims weigh four times**, in place of a reserve of a quarter. The reserve was everybody's, so one tenant's small claims shut out all large ones.

Not chosen: a larger HTTP/2 window, which raises hyper's budget for small frames and with it what is held unread; and fewer streams for each connection, which
a proxy would feel first.

## What failed

- Eviction spared the connection that crossed the target. One connection with 4,000 untaken answers then kept a small node full for a minute.
- Connections with running calls are not evicted, and 2,000 pipelining ones filled the memory with grown buffers. Buffers now stop growing at half.
- Ranking by age alone would evict a slow upload before a flood of newer, stalled ones.

## What is left

These are bounds, and not fairness. While 1,500 connections flood one thread, another tenant's 1 MiB request took up to 3.8 s, because it gets one read in each pass.
