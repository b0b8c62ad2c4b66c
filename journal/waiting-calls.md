# Many calls that wait

## The problem

Six cores held 1,500 waiting calls, with 99% of their memory unused. A small Rust guest that waits takes about 65 KB. Two bounds stood in the way.

- **256 cells for each core.** A cell has the largest shape that the compiler accepts, with four memories and six stacks, both in Wasmtime's pool and outside it.
- **The memory budget** counted a call with the size of its memory, 1.1 MiB. That is about 850 calls on a core with 4 GiB.

## More cells

| Option | Verdict |
|---|---|
| 2,048 cells of the same shape | Not built. The pool divides the pages that it keeps by its slots, so guests with much data would keep an eighth. A host would need 66 TiB of addresses, and at worst more mappings than `vm.max_map_count` allows. |
| Two hosts for each core | Not built. It doubles the idle memory and halves each host's cache of code. |
| Smaller guard regions, with bounds checks | Not built. It slows all code. |
| **256 wide cells, and 1,792 for guests with one memory and one stack** | Chosen. Those are mapped when they are first used, and at most 272 stay mapped when idle. |

A guest that needs a wide cell is refused by its host when its tenant has its share of those. Before, it could wait 100 ms for one.
If an operator sets `cells`, all are wide, as they were.

## What a call counts with

Counting touched pages alone would overcommit. A guest can grow its memory, wait, and then touch all of it with no call to the host.

But it can do so only in a turn. So a call is *parked* with its touched pages, and takes its whole size again before its next turn, by the path that growth takes.
An eighth of the budget is closed to new calls, and only calls of half that size are parked. So any one of them can run, unless the others have really touched that room.
When [`Intl`](intl.md#what-a-second-reader-found) doubled JavaScript's memory, that limit shut it out on small hosts. So calls of up to an eighth of the budget are now parked, and the closed room grows by what the largest of them lacks.

| Option for knowing the pages | Verdict |
|---|---|
| Count page faults in each turn | Not built. It costs every call a system call, and never falls. |
| **Read the page map, only when the budget is short** | Chosen. The calls that have waited longest are parked first. A host with room reads nothing. |

A stack and small buffers lay outside the budget, which was fine for 256 cells. Each call beyond those now counts 768 KiB more while it runs.

## Streams' share

The rule for tenants leaves few cells free when many tenants flood. A newcomer then waits for the next one, but a stream may keep its cell for 15 minutes.
So streams share only seven eighths of the cells. New templates set `streaming = true` for every service, so the manifest does not tell which calls will stream. Open streams of the same service do.

## Measurements

Three runs of `276e9253` with the defaults, on a quiet AMD EPYC with 32 cores and 128 GiB. One tenant makes all the calls. Before, it could have had eight ninths of 256 a core.

| `torpor-bench streams` | Complete | A bystander's p99 as they arrive, and once all are open | Memory for each | Cores in use |
|---|---|---|---|---|
| `--node-cores 6 crowd 10000 --waiting` | All | 1.0 to 1.1 ms, and 0.6 to 0.7 ms | 66 KB | 0.1 |
| `crowd 50000`, with an event each second | All | 2.9 to 3.6 ms, and 2.0 to 2.9 ms | 68 KB | 6.6 to 6.9 |

An event was 2.9 to 3.0 ms late at p99, and cost about 135 µs of CPU. We have not profiled that. The idle node took 195 MB on six cores, and 809 MB on 32.
Two cores also held 3,000 waiting calls in JavaScript, and as many in Rust on WASI 0.3, in one run each.
