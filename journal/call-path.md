# The path of a call

## The problem

A local call crossed threads six times: edge, core, relay, cell host, and back. Waking a virtual CPU was the
largest symbol in every profile. A flood of trivial calls at three times capacity made 10.7% of the answers late.

Figures marked *shared* are from a few cores of a 32-core AMD EPYC virtual machine beside other builds. The others
are from an idle one of the same kind, at `0d80aa4`. That one was slow: `wasmtime serve` made 8,100 calls a second on
one core there, and 15,000 to 22,000 on the shared one. Compare only within a table. A cell is one run unless stated.

## Who runs the core

The core is one state machine, so one thread at a time runs it. It needs no thread of its own. Each call thread has
its own runtime, posts its news, and takes a turn if nobody is in one. If somebody is, it leaves word and goes on.
We did not try a plain lock, because a thread that waits for it sleeps, which is the cost we wanted gone.

`examples/hello` on six cores with 192 clients, *shared*, at `4414706`:

| | Calls a second | p99 |
|---|---|---|
| A core thread, a relay thread and sockets | 49,500 | 7.6 ms |
| Turns and rings, 1 call thread | 41,400 | 8.2 ms |
| 2 call threads | 83,000 | 5.1 ms |
| 3 call threads | 91,700; 70,000 under the profiler | 5.8 ms |
| 6 call threads | 79,900 | 7.7 ms |

Later steps were mimalloc (the C library's allocator was 11% of the profile, and mimalloc is 8%), names without
allocation, hash tables in the core, and turns that skip the replicas when they saw only calls. The cell hosts
changed at the same time, so we have no figure for any one of these.

## Sockets against rings

With a socket, some fixed thread must watch it, and the answer crosses once more to reach its client's thread. With
a ring any thread can read, so the host rings the thread that last gave it work. That is what makes two crossings
possible. We had dismissed rings because they must still wake a sleeping host, and had missed this.

The table above changes turns and rings together. Sockets under the new turns were not built, so the share of the
rings alone is unknown. The socket design is the parent of `4414706`.

## HTTP in the front, or in each cell host

`2d1c5ad` lets each host accept connections itself, with no core, lease, fence or admission. It is an upper bound.
Eight cores, 256 clients of `wrk`, three alternating runs:

| | Calls a second | p99 |
|---|---|---|
| In the front (chosen) | 86,500; 72,500; 80,200 | 8.0; 10.9; 11.2 ms |
| In each host | 114,900; 108,000; 123,800 | 3.8; 4.7; 4.1 ms |

So the whole front, less HTTP itself, costs three tenths of the smallest call. We kept it. Hosts would need sockets,
which their sandbox denies. A connection carries calls to any service, so each host would load every service. And a
spinning guest would delay refusals. Even this bound is about twice `wasmtime serve` only for the smallest guest:
beyond it, instantiation dominates, and both servers pay for that alike.

## How many call threads

Thousands of calls a second, over HTTP/1.1 and HTTP/2:

| Call threads per core | 8 cores | 16 cores |
|---|---|---|
| A quarter | 65, 86 | 109, 189 |
| A half | 91, 91 | 151, 197 |
| Three quarters (chosen) | 82, 96 | 153, 162 |

A half is as good or better for calls. But refusing a flood is all front work: with one thread on two cores, the
worst second of a flood kept 19% of the successes, and with two it kept 57% (*shared*, and the rule below changed too).

## Why a call costs more on many cores

A small call took 55 to 75 µs on one core, 70 to 86 on eight and about 90 on sixteen. We suspected the core's state, which moves to whichever thread takes the turn, and
were wrong. On an idle machine the profiles have one shape: the front's own code is 19% on one core and 21% on sixteen, and no symbol of the core reaches 0.5%.
Wakeups do grow, from 0.1 rings of a bell for each call to 0.4.

So we varied the threads. Thousands of calls a second to `examples/hello`, four runs each:

| Call threads, hosts, for each core | 8 cores | 16 cores |
|---|---|---|
| Three quarters, one (kept) | 107, 98, 85, 90 | 151, 152, 149, 150 |
| The same, with turns only on a thread of their own | 87, 91, 110, 100 | 133, 127, 134, 133 |
| The same, with hosts pinned | 88, 89, 105, 110 | 147, 144, 134, 137 |
| The same, with hosts at the front's priority | 91, 95, 112, 93 | 146, 126, 134, 145 |
| One and one, pinned in pairs | 68, 67, 78, 78 | 159, 154, 147, 144 |
| A half, one | 108, 102, 88, 85 | 165, 169, 141, 151 |
| A half, a half | 104, 101, 105, 102 | 180, 177, 160, 163 |
| A half, a half, each pinned to a core of its own | 99, 110, 96, 107 | 185, 195, 156, 163 |
| A half, one fewer than a half, and a thread for turns | 118, 72, 117, 106 | 160, 163, 213, 193 |

What helps is to have no more threads than cores, by about an eighth. But half as many hosts would halve what guests that compute can use. The core could instead keep quick
calls on fewer hosts, by their measured CPU. We did not build that: it would not reach the target, and a burst of heavy calls would wait beside idle hosts.
Even with a core for each thread a call takes 70 to 80 µs. The rest may be virtual CPUs that share a real core, which we could not see.

## The late answers

Requests waited unread in HTTP/2 connections, where no deadline runs. The old runtime did that on purpose, by
looking at only 16 sockets at a time. Now a thread reads all that is ready, and the time that such a round takes
shows how far behind it is.

| Rule for a thread that is behind | Result |
|---|---|
| 64 calls a round for each tenant | None late, but with 8,000 calls in flight it served 3,600 a second while its hosts idled |
| A share of (12.5 ms / round)², with refusals that need no task and are written together (chosen) | None late; 12,000 a second, with two threads in place of one |

A refusal over HTTP/2 still costs 12 to 13 µs (*shared*), a third of it inside the `h2` crate. Polling streams
without a task gained far less than we guessed. Keeping 90% of the successes at three times capacity needs a refusal
to cost a twentieth of a call, so trivial calls miss that target. Only our own HTTP/2 could change it.

## Forwarded calls, and TCP against QUIC

We first read 1.26 times the CPU of a local call from one busy service on ten nodes, where batches hid the link. `scenario forwarded` spreads its
calls over 1,000 services and 25 links, so that few share a write, and gives [1.7 times](earlier-figures.md#forwarded-calls).

A profile of its forwarded phase, with `--services 10000` at 8,000 calls a second on eight cores (*shared*), as shares of the busy time:

| Work | Share |
|---|---|
| Call threads, in all | 50% |
| Sending on TCP, to peers and clients together | 12% |
| Of that, waking whoever reads | 5% |
| Receiving on TCP | 3% |
| TLS | 3% |

QUIC was not built. It would keep the system call, the wakeup and the cipher of each message, and move TCP's remaining work, under a tenth,
into our threads. What it offers is streams that do not block each other, and the lanes already have a connection each.

Bodies over 16 KiB have their own lane, so that one tenant's megabytes do not hold up the small calls of others.

## What is still slow

Five nodes with the load tool on the same 32 cores, HTTP/2, 2,000 services of mixed kinds, for 5 s:

| Offered per second | Good calls | The tool's own lateness, p50 |
|---|---|---|
| 200,000 | 34.9% | 84 ms |
| 300,000 | 8.6% | 1,636 ms |
| 200,000, one node killed after 3 s | 30.8% | 87 ms |

The machine was full, so these say nothing about tails, and the checkers allow for the tool's lateness. Calls that
sleep are dear too: at 30,000 a second the nodes used 600 µs of CPU for each. We guessed wakeups, but in a profile
(*shared*) the cell hosts took 4.5 times the CPU of the call threads, mostly in Wasmtime and its allocations.
[Sparse calls](sparse-calls.md) has later profiles.
