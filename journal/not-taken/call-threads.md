# A worker for each call thread

> [A path that was not taken](README.md). None of this is in the product.

## The problem

The core was one state machine, and [whichever thread had news](../call-path.md#who-runs-the-core) took a turn in it. So every call passed through one lock, beside
Raft and leases. The driver needed lines, rations and windows of its own to decide who got the next turn, and the simulator ran none of those. A peer's calls
were read on any thread, and a result crossed to another to reach its client.

## The choice

Each call thread owns one `Worker`, in a thread-local variable. Its connections call the worker directly, and one task ends the turn. `Control` shares a thread with the
control lanes. The two kinds talk through mailboxes. Control never waits, and a worker waits only for control, so they cannot deadlock. Control's messages are bounded
in time: a worker that takes no turn for 10 s ends the node. Holding one thread with `strace` did that after 10 s, and stopping the whole process for 12 s did not.

| Connections for calls | Catch |
|---|---|
| One for each pair | In a small cluster, a few workers would hold all forwarded calls |
| One for each of an entry's workers and each peer | 19,200 sockets on a node of 24 workers among 400 |
| One for each worker of the smaller node, but 1,024 on a node in all (chosen) | Beyond that, workers share a connection under a lock. A call then changes threads twice more at its entry. |

The worker that owns a connection holds the calls that come over it, so a holder never hands a call over. Nodes of two cores have a connection for each worker up to 512 members.

Tokio's timers take a lock, and a system call when one becomes the earliest. Each task therefore has one alarm, which is only ever brought forward.

## What dividing a node broke

| Fault | How we knew | Cure |
|---|---|---|
| A worker saw only its own calls on each cell host, so all workers crowded a component's own host | A flood of large echoes fell from about 270 to 150 in 5 s. One of three hosts did nearly all the work. | Workers publish their busy cells, and read the others' every 200 µs at most. The flood rose to about 375. |
| A service had to be hot in one worker | Far more encryption in a profile of that flood | The threshold is divided among the workers, down to four calls |
| One connection could fill only its worker's cells | By argument | From half of its cells on, a thread gives calls to workers that have fewer. A node has a worker for 64 cells at most. |
| Each worker caches its own routes | By argument | A 128th of the memory more for routes |

We first blamed the link's window for that flood. Calls from one peer still reach only as many workers as the pair has connections.

## What it gained

Eight cores of a 32-core AMD EPYC virtual machine, whose other cores were busy with builds. One build varies by a third from run to run. *Before* is `5cd6a74`.
*After* also has the new rings, gate and call protocol, which could not be taken apart from this change.

`torpor-bench versus examples/hello/hello.wasm --clients 32`, thousands of calls a second in three alternating rounds. On eight cores the clients share them.

| Cores | Before | After | p99 in ms, before and after |
|---|---|---|---|
| 1 | 31, 24, 21 | 22, 23, 24 | 1.5 to 2.1; 2.0 |
| 2 | 36, 35, 32 | 30, 43, 39 | 3.8 to 5.0; 3.3 to 5.9 |
| 8 | 87, 104, 107 | 115, 132, 113 | 6.6 to 7.9; 8.4 to 11.9 |

So eight cores gain about a fifth and have a longer tail, and one or two show nothing beyond the noise. One run each of the rest:

| | Before | After |
|---|---|---|
| `scenario many`, one node, 5,000 services: calls a second, in steps of a half | 45,400 | 45,500 |
| `scenario forwarded`, ten nodes, 8,000 a second: µs for a local and a forwarded call | 282, 447 | 267, 374 |
| A lone forwarded call among ten nodes of two cores: wakeups of the two fronts | 5.4 | 4.4 |
| Their system calls, by `strace` | 12.8 | 11.9 |
| Wakeups of an idle node's call threads, a second | 26 | 59 |

A forwarded call cannot do with fewer than four wakeups and eleven system calls here: three reads, three writes, four waits, and the host's bell.
What is left to save on small machines is the hop itself.

## Why warm calls had become slower

Between `78c7112` and `5cd6a74` warm calls lost 5 to 14%. Profiles of both on one core have no symbol that grew by more than half a point. What grew is the counting of guests'
memory in the cell host (a hook on each host call, the exchange's set-up, the allocator), and the counting of connections' memory at the listener.
On two cores the call threads now take 48% of a node's CPU, where they took 51% in `78c7112`. So what remains of that loss is in the host (one profile each).
