# What a call costs when calls are sparse

## The problem

One busy service costs a node 40 to 100 µs of CPU a call. Mixed traffic and calls that sleep cost several times that. We suspected
the [memories](guest-memories.md): too few idle slots, stacks or kept pages, `mprotect` between sizes, and the survey after a fault.

All figures are from eight cores of a 32-core AMD EPYC virtual machine, which the nodes shared with the load tool, and at times
**with builds and tests** (load average 20 to 95). The same binary differed by half from one minute to the next.

## The profiles

*Mixed* is `generate --services 2000 --rate 15000 --seconds 10`, replayed over HTTP/2 with `--nodes 3 --own-code-every 10`. It overloaded
the cores, and 81% succeeded. *Sleeping* is `scenario in-flight --services 10000 --nodes 1`. One run each.

| Share of samples | Mixed | Sleeping |
|---|---|---|
| Cell hosts | 43% | 73% |
| Call threads | 23% | 16% |
| Store, links and heartbeats | 17% | Under 1% |
| The load tool | 15% | 10% |
| Within the hosts: the kernel | 22% | 21% |
| Guests' code | 15% | 8% |
| mimalloc's allocation, the largest symbol outside the kernel | 6% | 6% |

**The suspects were mostly innocent.** There is an idle slot and a stack for every cell. In the mixed run, changing protection took 0.8% of
the hosts. With sleepers the survey does run for most calls, but all the clearing of a memory took 6% of a host.

The profile is flat, and the cost follows the rate. One run of `in-flight --services 1600 --nodes 1` under `perf`, with waits of 100 ms:

| Calls a second | 1,600 | 3,200 | 4,800 | 6,400 | 8,000 | 9,600 |
|---|---|---|---|---|---|---|
| The node's CPU for each, in µs | 470 | 410 | 310 | 280 | 240 | 240 |

We read that as the price of waking a virtual CPU and of cold caches, which batches spread. We did not count cache misses.

The sleeping profile had a flaw: at that scale the tool asks for 8,405 cells, which must divide exactly among hosts, so the node ran 41 hosts on
eight cores. `--services 12500` gives 12.

## What we tried

Alternate runs could not show a few percent. So both builds also ran **at the same time** on the same cores, where they meet the same noise.
*Sleeping* is here the first four phases of `in-flight --services 3125 --nodes 1`, and *mixed* has 4,000 calls a second for 8 s.

**Cancel the tick before sleeping (chosen).** A step set a timer of 2 ms, which then woke the idle host for nothing. A turn and the
step inside it also read the CPU clock separately, and now share a reading. In 4 s of mixed traffic, the hosts' signals fell from 12,238 to
3,134 and their clock calls from 35,034 to 24,536, while `setitimer` rose from 12,241 to 25,718.

| Old → new | Three runs |
|---|---|
| Sleeping, at the same time, seconds of CPU | 17.4 → 16.9, 14.0 → 13.3, 16.9 → 16.1 |
| Sleeping, alternately, 3,825 a second for 2 s (`--services 6250`), seconds of CPU | 3.1 → 3.6 with 12% refused, 5.2 → 3.0, 5.2 → 4.8 |
| Mixed, at the same time, seconds of CPU | 21.4 → 21.6, 22.0 → 23.1, 23.0 → 22.2 |
| Mixed, alternately, seconds of CPU | 18.5 → 27.8, 27.3 → 24.1, 27.7 → 23.6 |
| `examples/hello` on one core, alternately, thousands a second | 10.3 → 11.0, 11.9 → 10.2, 23.6 → 19.9 |
| The same on four cores | 48.6 → 43.8, 44.2 → 44.1, 44.5 → 45.4 |

So sleepers cost 3% to 5% less, and mixed traffic shows no change. Twelve more alternate runs on four cores averaged 64,418 and 64,609 calls a
second. An earlier set of alternate sleeping runs refused many calls with both builds, because a build had the cores.

**A stack of freed blocks in front of mimalloc (dropped at first).** A host's thread kept up to 64 blocks of each size up to 1 KiB, so that a call would
reuse warm lines. Sleeping, at the same time: 14.7 → 14.4, 10.6 → 10.4 and 14.4 → 14.1 s. Two percent did not pay. For busy threads it [later did](direct-modules.md#freed-blocks).

**Fewer hosts.** Three nodes that each assume all eight cores run 24 hosts. At 8,000 mixed calls a second they took 31.0 s of CPU, against 30.3 s with
`--cores 2` and 37.5 s with `--cores 3`. Those were single runs beside a build, and the first refused 15%, so they decide nothing.

Not tried: giving calls to hosts that are awake. A host counts as busy for its sleepers too, so sparse calls spread over all hosts.
