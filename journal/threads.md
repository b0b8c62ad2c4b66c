# As many busy threads as cores

## The problem

A node had call threads for three quarters of its cores, and spread its calls over a host for each core. On two cores that is four busy threads.
A call thread outranks a host, so it preempted one for almost every call: 1.4 context switches a call at saturation, where batches should bring that near zero.

All figures are from one node on two cores of a 32-core AMD EPYC virtual machine, **whose other cores and idle time went to builds** (load average 40 to 70).
The load is HTTP/1.1 from a third core: Zipf over 2,000 `echo` and `json` services with their own code, and bodies of 250 bytes. Saturation is a closed loop of 32.
The builds have no LTO, and alternate in runs of a second. Cells are the node's CPU in µs a call: the median, and the worst run.

## What we tried

Seven runs each, with throwaway switches. Pinning was done from outside.

| | 750 a second | Saturated | Switches a call, saturated |
|---|---|---|---|
| Two call threads, two hosts (before) | 545, 694 | 153, 170 | 1.44 |
| One call thread | 500, 647 | 130, 186 | 0.39 |
| One call thread, with both hosts confined to the other core | 557, 653 | 129, 157 | 0.33 |
| One call thread, and all calls on one host | 488, 516 | 97, 142 | 0.15 |
| The same, each pinned to a core | 489, 541 | 91, 128 | 0.16 |
| One call thread and both hosts, all on one core | 482, 515 | 170, 217 | 1.27 |

We had expected to leave the choice of host alone and to move threads between cores, since that can be undone for calls that already run. It gains nothing.
Two hosts on one core cost as much as two that wander, probably because each has its own heap, memories and copy of the hot code.

## The choice

Half of the cores get a call thread that serves clients, and [later five eighths](core-lock.md#measuring-the-lock-itself). Half of the hosts are *spare*, and get a call only if the best of the others does not keep up.

What it means to keep up was the hard part, because a call cannot move once it has started:

| Rule | Catch |
|---|---|
| A fixed number of busy cells | Too low for short calls at saturation, and too high for a burst of calls that compute |
| The CPU that hosts used in the last tick | A burst lands on one host before the next tick |
| What this component's last call cost | A table that must hold every active component, and a service with a few heavy calls defeats it |
| No more calls than the short ones that it finished in the last 4 ms (chosen) | Beside many calls that sleep, sparse calls spread as they did before |

Only the last was built. It needs no new message, and runs in the simulator. An idle node has finished nothing, so a burst spreads at once.
Its price is that a component whose own host is spare can be loaded in two hosts.

| Five runs each | 750 a second | Saturated |
|---|---|---|
| Before | 577, 666 | 146, 151 |
| One call thread | 512, 603 | 113, 132 |
| With spare hosts | 464, 555 | 127, 147 |

In the slow runs of the last row, the machine made calls take over the 100 µs that count as short, and the spare host joined in. Eight later runs took 81 to 101.

A host whose queue never empties is harder on a tenant that was charged for a stall of the machine: that tenant waits until the others have used as much. At saturation
a few runs refused such calls after 100 ms. The old build did the same when it was confined to one core.

## A flood needs the other threads

Refusing is all front work, and the first form of this change halved what a two-core node could refuse. `scenario overload --loads trivial --nodes 1` offered it 45,000 to 75,000 calls
a second, over a few HTTP/2 connections. The load tool had two other cores and was itself seconds behind, so only the late answers and the time in `queue` say much.

| | Runs | Runs with late answers | Most in one run | `queue`, p50 in ms |
|---|---|---|---|---|
| Two call threads (before) | 12 | 0 | 0 | 0.8 to 29 |
| One | 6 | 4 | 14,532 | 91 to 156 |
| A spare one, which gets new connections while the first has slow passes | 4 | 0 | 0 | 54 to 219 |
| A spare one, to which open connections move while the first has slow passes | 3 | 0 | 0 | 67 to 116 |
| The same, while requests lie unread for 40 ms (chosen) | 3 | 0 | 0 | 11 to 29 |

In the third and fourth, the spare thread did little or nothing. A flood over few connections has short passes, since Tokio lets each read only so much, and its backlog is in the sockets.

So there are as many call threads as before, and those beyond half of the cores are spare. A connection moves as a task, between two polls, and comes home a second after the last late read.
Its socket stays with the first thread's `epoll`, which spares us taking it out of hyper and TLS. Either thread can then leave its bytes unread, so a call's [date](unread-time.md) allows for stalls of both.
Peers' lanes never move.

## Beside noisy tenants

`scenario noisy --nodes 1 --services 2000` on two cores, with one call thread and the [plain loop](host-loop.md). The modest tenants' p99 in ms, in three alternating runs. All their calls succeeded.

| Beside | Before | After |
|---|---|---|
| Spinners | 3.0, 2.6, 2.3 | 2.7, 9.4, 2.4 |
| Memory hogs | 10.2, 8.9, 11.6 | 9.8, 8.7, 9.9 |
| A flood of calls of 1 ms | 3.8, 3.2, 4.9 | 9.5, 3.3, 3.4 |
| All | 23.8, 17.1, 19.5 | 19.4, 11.9, 22.9 |

## Pinning

Nothing is pinned. From outside, it saved 6% at saturation in the first table, and 25% and 12% in two other races, whose ranges overlapped. At 750 a second it
went from 6% worse to 10% better. On a machine whose idle time goes to builds, that decides nothing.
On a machine of its own, it [gained nothing](core-lock.md#pinning-again).

## What is left

With the host's loop, the [lean WASI](lean-wasi.md) and the front's first changes too, five alternating runs took 409 to 579 µs at 750 a second, against 532 to 641 before any of them.
Saturated, they took 67 to 128 against 112 to 169, with 0.16 switches a call. Shares of the samples of the call threads and hosts, from one profile each:

| | 750 a second | Saturated |
|---|---|---|
| The guest, and Wasmtime's work for a fresh instance | 15% | 29% |
| The kernel's TCP | 10% | 14% |
| The kernel's sleeps, wakeups and switches | 25% | 11% |
| Our own code and its libraries | 50% | 46% |

A fresh instance in another process needs the first three rows, so no work on our own code can do more than halve a call.
