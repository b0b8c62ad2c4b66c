# Ten times the capacity: where the calls waited, and what a refusal may cost

## The problem

At ten times its capacity of trivial calls, a node answered most of them late, and 6 to 9% never. We suspected the load tool, which needs a core for each 20,000 calls a second.
So we sent the same requests from a throwaway client that writes frames by hand, 250,000 a second from half of a core, and read the node's gauges meanwhile.

| Gauge, on two cores | Each second of the flood |
|---|---|
| Calls that were open, or in any line of ours | 0 to 10 |
| Unread in the node's sockets | 17 to 23 MB |
| Memory of its connections | 226, 490, 657, 695 MB |
| Connections | 128, 128, 118, 84, and 51 in the end |

There were two causes.

**Answers did not leave.** To write refusals in batches, the edge held back any write of under 8 KiB in a poll that had taken a request. But `h2` writes a body of 256 bytes or more
by itself, and adds nothing until that is done. So the first such answer stopped all output for as long as requests kept coming. The listener then closed those connections for their backlog.

**A refusal was too dear.** If it costs the part *r* of a call, then at *n* times the capacity, a node can serve (1 − *nr*) / (1 − *r*) of it. That is the roofline.
For 90%, *r* must be under 4.8% at three times, and under 1.1% at ten. Through hyper it was about a sixth, so the node could not even refuse all, and the rest queued in its sockets.

## Options

| Option | Verdict |
|---|---|
| Prebuilt answers through hyper | Not built. Its streams, maps and compression are nearly all of the cost. |
| Fewer streams for each connection, or not reading | Not built. The calls then wait in the client, or it opens more connections. |
| `RST_STREAM` with `REFUSED_STREAM` | Not built. It is no typed refusal, and clients repeat such a request unseen. |
| **Answer in the [screen](shared-http2.md), which decodes each head anyway** | Chosen (`edge/early_refusals.rs`). The same code decides, counts and renders, once for each batch. |
| **Gather a poll's small writes in a buffer of ours** | Chosen (`edge/gathering.rs`), in place of holding hyper back |

An answer's body needs the connection's window, which hyper believes to be all its own. Borrowing from it can deadlock: a write that we hold back for lack of window keeps `h2` from
reading the update, once it owes a pong. So the screen keeps the window and lends it to hyper (`edge/send_window.rs`).

These are left to hyper: requests of unknown length or over 64 KiB, `HEAD`, and connections whose window is under about 1 MiB.

## Figures

`torpor-bench scenario overload --nodes 1 --loads trivial --times 3,10` on an idle machine of 32 cores, of which the node has two. No LTO, and three runs in turn.

| | Before (`b656cc0c`) | With both changes (`15b283f5`) |
|---|---|---|
| Capacity | 20,600; 22,100; 16,500 | 22,700; 16,900; 15,100 |
| Ten times: no answer | 18,346; 94,354; 6,537 | 0; 0; 0 |
| Late answers | 830,000; 776,000; 642,000 | 4,103; 0; 5,331 |
| Worst second | 1%; 5%; 1% | 41%; 50%; 33% |
| Median refusal | 1,881; 2,138; 2,329 ms | 3; 3; 44 ms |
| Three times: worst second | 42%; 41%; 69% | 54%; 59%; 50% |

On a busy machine, with nearly all calls refused, call threads took about 13 µs for a refusal before and 4.5 µs after. A call took 75 µs in all. Beside trivial calls we estimate 3.3 µs.
So *r* is now 4 to 6%, and the roofline about 90% at three times and 50% at ten. A third of what is left is the kernel's.
The library's Huffman decoder took 8% of the samples, so `edge/huffman.rs` replaces it. Its gain was not timed alone.

The load tool was at most 23 ms behind at p99, so it was not the cause.
