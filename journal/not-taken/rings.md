# Rings between call threads and cell hosts

> [A path that was not taken](README.md). None of this is in the product.

## The problem

All call threads shared one pair of rings to each cell host, behind locks, and a ring was a plain stream of bytes. So a large body stood before
every small call, in both directions. A host with 32 MiB of unsent responses also stopped all its guests. Beside 256 clients that had 1 MiB echoed,
another tenant's small calls succeeded 2.7% of the time.

## The design

- **A port for each call thread**, with its own pair of rings to each host (`cell/host/port.rs`). A host reports to the port that ran the call. A call takes no lock,
  and a side is rung only if it has said that it sleeps.
- **A small message is one frame**, of up to 32 KiB, and goes at once. A larger one is a stream of pieces, which wait in the fair queue at their cost in bytes.
  Pieces leave a quarter of the ring free for small messages. Only the messages of one activation keep their order.
- **A host asks for a large request body** once its budget has admitted the call. A refused call costs no copy, and the wait for a first turn is bounded as for
  any other call. The price is one more round trip for a body over 32 KiB, which counts as `queue`.
- **A call keeps its part of the budget until its last report has left.** That replaces the rule that stopped all guests.
- **A beat is a word in shared memory.** As messages, 24 ports and 32 hosts would make 7,680 of them a second, and wake idle threads.
- **Each process gets fresh shared memory**, so nothing is reset while a port may still read it. A port reads a dead host's last reports, and then says `Down`.

With 24 ports and 32 hosts the rings are 384 MiB, which the node's budget sets aside. But a writer that finds its ring empty returns to the start, so a ring that
carries only small calls touches about 16 KiB of its 256.

A stream names no kind of message, and an activation's messages keep their order. So a streamed response would be a series of reports, with no change to the rings.

Not chosen: letting a guest read its body straight from the ring. It would save one copy, but a guest that reads slowly would need a window of its own, on each of the four
ways in which guests are run.

## A hostile host

A port checks every position and length, reads at most one ring in a pass, and holds at most 52 MiB of unfinished streams from one host. It keeps at most 64 orders for an activation,
and drops them when that has finished. Anything else ends the host. A host can garble or stall only its own rings.

## The edge was the next bottleneck

With the rings alone, the small calls still took 30 ms, and 1% were refused. Each call thread had about 85 connections that were always ready, and a pass over them took tens of
milliseconds. Now a body moves 128 KiB and then waits in its thread's fair queue (`server/edge/pace.rs`). The thread lets four pieces go between two looks at its sockets.
The same holds for responses, and for the input that a closing connection discards. We pace bodies and not sockets, because one HTTP/2 connection can carry many tenants.

## Figures

`torpor-bench scenario bystander --nodes 1 --cases bodies,largest-bodies`, with the node on four cores and the clients on four others of a virtual machine that was busy with builds.
The bystander makes 1,200 calls in a run. Other changes landed between the rows, such as the workers before the last two.

| Success, and p50 without a key | Runs | 256 clients, 1 MiB | 64 clients, 16 MiB |
|---|---|---|---|
| One ring for all | 1 | 2.7% | 13.9% |
| Pieces, on one port | 1 | 98.8%, 28 ms | 100%, 10 ms |
| With paced bodies at the edge | 1 | 99.7%, 7 ms | 100%, 4.5 ms |
| With a port for each thread | 5 | 99.93%, 5 to 6 ms | 99.98%, 2 to 3 ms |
| With [freed memory given back elsewhere](long-steps.md#freed-memory) | 3 | 100%, 5 to 6 ms | 100%, 2 to 3 ms |

One client's echo through `guests/probe.wasm`, as the medians of three alternating runs:

| Body | Before | After |
|---|---|---|
| 16 MiB | 109 to 132 ms | 85 to 86 ms |
| 1 MiB | 5.3 to 6.5 ms | 5.3 to 6.3 ms |
| 64 KiB | 0.50 to 0.58 ms | 0.71 to 0.78 ms |

About 52 ms of the largest echo is the guest's own run, much of it page faults. The 64 KiB body pays for the round trip in which its host asks for it.
