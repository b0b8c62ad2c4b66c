# The floor, and what a call costs

## The problem

[On many machines](real-machines.md) a node carried far fewer calls than one core of a single machine does. Those machines are small, and their traffic goes through a
tunnel that uses their cores. We could not tell how much of a figure was Torpor's, or whether a target could be met there at all.

## The prototype

A throwaway forwarder passed 512-byte frames, with no HTTP, guest or heartbeat. It ran on 100 two-core machines in three zones, with 20 four-core clients that
picked a node at random. Torpor `78c7112` ran on the same machines minutes later, over HTTP/2, with 200,000 services of which a tenth were active.
Each row is one run of 12 to 15 s. CPU and segments are the median machine's, and a machine gets about 150% of a core at most.

| | Calls a second for each node | Success | p50 / p99, ms | The machine's CPU | Of that, its own | Segments a second |
|---|---|---|---|---|---|---|
| No hop | 750 | 100% | 2.3 / 9.3 | 32% | 4% | 4,000 |
| | 3,000 | 100% | 4.9 / 24 | 64% | 9% | 11,200 |
| One hop by TCP | 750 | 100% | 4.5 / 21 | 66% | 8% | 12,900 |
| | 1,500 | 100% | 6.7 / 28 | 92% | 12% | 22,200 |
| | 2,250 | 100% | 7.3 / 44 | 108% | 13% | 30,900 |
| One hop by UDP | 750 | 100% | 4.5 / 19 | 61% | 9% | 8,600 |
| Torpor's wakes, no keys | 250 | 99.96% | 8.1 / 65 | 90% | 41% | 10,400 |
| | 750 | 85% | 130 / ∞ | 147% | 63% | 28,100 |

So the machines carry three times the target's 750 calls a second, where Torpor topped out at 650. Most of a forwarder's cost is outside its
process, and follows the segments. The hop doubles both the time and the CPU. UDP gains little, so the real floor has none.

## The real one

The prototype had a client of its own, with other arrivals, sizes and threads than the load tool's. [The load tool's floor](../docs/load-tool.md#the-floor)
gets the very trace that the cluster gets, through the same senders. It plays first, so that no overload of the cluster lingers into it.

| To count segments | Catch |
|---|---|
| The machine's counters | On loopback they include the clients and every other program. They are kept for whole machines |
| A metric in the node | The kernel decides what a segment is, and sends acknowledgments by itself. Older builds could not be compared |
| Each socket's counters, from `sock_diag` (chosen) | They go with the socket, so the meter reads twice a second, and senders stay connected for a second after their last call |

The meter keeps its readings, and load tools fetch them afterwards. Twenty tools that each asked every second would be a load themselves.

Ten one-core nodes of `78c7112` on loopback got 3,000 calls a second for 8 s, over HTTP/2 and without keys. It is one run of a test build of the tool, on 32 cores that
other work kept full, so trust only the costs.

| | Success | Warm p50 / p99, ms | CPU for a call, µs | Segments for a call |
|---|---|---|---|---|
| No hop | 100% | 0.21 / 1.6 | 66 | 2.00 |
| One hop | 100% | 0.37 / 1.0 | 173 | 7.17 |
| Torpor, which forwards about half | 97.3% | 7.0 / ∞ | 755 | 7.78 |

Two segments is the least for a request and its answer, which checks the meter. A hop should make six, and we take the rest for bare acknowledgments between quiet pairs.
The meter's CPU for Torpor, 18.5 s, agrees with the 18.8 s that the tool read from the processes directly, over a slightly longer time.

## What went wrong

- `procfs` could not parse this kernel's `/proc/net/snmp`, so the meter reads its two numbers itself.
- The meter is not free. Among 550 processes and 1,500 sockets it took about 5% of a core, before it read descriptors with one system call each.
  Its CPU is left out of the forwarder's, but is in the machine's. We have not measured it on a small machine.
