# Earlier targets

[Earlier figures](earlier-figures.md#the-manual-before-060) has the method and each run. Ratios are of medians, against release `14d1862`. A figure marked † is from an earlier build, and one marked * from a busy machine.

## A node's traffic

The simulated counts are of `ced1df6c`, one run of `torpor sim run --scenario envelopes --seed 1 --nodes N` each.
Three figures are for 5% of the services active, for 55% with one hot, and for that with 150 ms more in each round trip.

| Target | Figure | Result | Cause |
|---|---|---|---|
| 2.1 envelopes for a forwarded call | 2.0 on 100 and 400 nodes, and at most 2.1 on 1,000, in each phase | Met | |
| 150 a second beside those, on 100 nodes | 147, 138, 137 | Met | |
| On 400 | 145, 143, 141 | Met | |
| On 1,000, without the checks of clocks | At most 150, at most 150, 171 | Missed on the slow network | Probably [reports of usage](usage.md#options), which grow with the shards |
| 40 real nodes, a tenth keyed: half the packets | 58% † | Missed | [The call and its hop take nine of 15](quiet-network.md#figures) |
| 60 machines: 1.25 times the floor's segments, with the hop | 1.29 † | Missed | [The run](real-machines.md#the-targets-rate-after-the-quiet-network) includes two segments of [the load tool's own](quiet-network.md#the-load-tools-own-segments) |
| The same by the map, with `trust_clock` | 2.0 † | Missed | The same two, of 5.7 |
| At most two messages more without `trust_clock` | 2.3 segments more † | Met in messages: a question and its answer | |
| By the map, no node has over 1.5 times the mean load | 1.33 †, on ten nodes | Met there | |
| A frozen node costs no more calls | 199 to 201, against 200 † | Met | |
| Nor does a killed one | 3, against 0 to 2 † | Not shown | [Too few calls are in flight](quiet-network.md#figures) to tell |

## Keys and writes

These are of `f8f066bc`, on 32 quiet cores without LTO. Under load means 10,000 calls a second on five nodes.

| Target | Figure | Result | Cause |
|---|---|---|---|
| A key at 75 calls a second a node: -67% CPU, -50% packets, -67% median | -44%, -36%, -52% | Missed | [A lone commit](commit-path.md#the-roofline) has three syncs and many wakeups |
| The same with a write | -39%, -42%, -31% | Missed | It still has [three commits](claiming.md#a-first-write-that-carries-the-claim) |
| A key under load | -29%, -9%, -53%. At 25,000 a second, CPU -15% and median -64%. | Missed | Entries share commits in the release too, and a plain call takes seven eighths of the CPU allowed |
| The same with a write | -29%, -38%, +3% | Missed | Three commits in a row |
| A write: -50% CPU | -45%, and -35% under load | Missed | [Its commit](commit-path.md#the-roofline) is three fifths of the call or more |
| A replay: -80% CPU | -68%, and -63% under load | Missed | It has no commit, and already costs less than a plain call |
| 100,000 keyed calls a second | 37,500, 50,000 and 37,500, against 25,000 | Missed | 50,000 take 22 cores. Why the nodes use no more is [not traced](keyed-speed.md#what-is-left). |
| The same with half for one service | 50,000, 25,000 and 50,000, against 25,000 | Missed | The same |
| Under 10% less capacity with 10 million keys than with 100,000 | 5% less than with 885,000, but up to 25% less on the way. One run. | Not shown | It [swings](keyed-speed.md#what-is-left), probably with the merges |
| A p99 under 250 ms after a leader is killed at peak | 106 and 179 ms at 37,500 a second. At 50,000, 9% of the calls failed. | Met in two runs of three | At 50,000, over 1% failed before the kill too |
| No more needless elections | 10 in six kills and returns, against 10 | Met | |

## A call's CPU

| Target | Figure | Result | Cause |
|---|---|---|---|
| 2.5 times the calls for each core: two cores, 750 a second | 1.14 | Missed | [The roofline](cold-calls.md#the-roofline) leaves nothing for our own code |
| On 16 cores under load | 1.4 by CPU, and 1.6 by rate | Missed | One thread takes [all the core's turns](core-lock.md#a-keeper-that-only-takes-turns) |
| Five nodes, a tenth keyed | 1.26 | Missed | That roofline, and the commits |
| A wake p99 of 3 ms at 70% of the capacity | 2.2, 2.2 and 10.9 ms | Met in two runs of three | The third had [a busy host](core-lock.md#against-the-release). The search may understate the capacity. |
| Twice `wasmtime serve` on 2 cores | 1.96, against the peer's earlier runs | Not shown | Side by side, an earlier build had 1.9 to 2.2 |
| On 8 and 16 cores | 1.6 on both, against those runs | Missed | A call takes over half of the peer's CPU there |
| 60 machines at 750 a node: 99.99% succeed | 99.998% and 99.98% † | Met in one run of two | [Stalls](stalls.md) |
| 330 µs a call there | 800 † | Missed | [Sparse calls](cold-calls.md), the hop and the keys |
| 99.9% succeed at 1,500 a node | 97.9% † | Missed | [The machines are full](real-machines.md) |
| Domains, records, sockets and files add at most 3% | -1% when sparse, and +4% when full | Not shown | See below |

That is `6a443b32` against `dae2c48c`, on two cores. Six sparse runs each averaged 479 µs against 483. Nine full ones averaged 51.9 against 50.1, and their pairs ranged from -8% to +18%.

## Real guests

The first five rows are of `560b4dff` on one core. All other figures are of builds up to `6a443b32`, before a large node had its further call threads and its keeper.

| Target | Figure | Result | Cause |
|---|---|---|---|
| The API: a cold call in 6 ms, four times as fast as workerd | 3.0 to 3.6 ms on one core, against 24 to 25 | Met there. On 28 cores it took 10 to 11 ms. | Perhaps each host's [first spare files](wake-memory.md). Not traced. |
| 2.2 ms of CPU when warm | 1.5 to 1.7 | Met | |
| Python: a cold call in 5 ms | 10.1 to 11.5 | Missed | [Its whole image is expanded](paged-images.md) |
| 1.4 ms of CPU when warm | 1.3 on one core, and 1.5 to 1.7 on 28 | Met on one core | Half is [CPython's own work](paged-images.md#on-a-machine-of-its-own) |
| A second call within 0.5 ms of a warm one | The API +1.2 to 1.7, Python +6.9 to 8.3, Rust +0.2 to 0.3 | Missed but for Rust | After other wakes it is [a wake again](paged-images.md#what-we-built) |
| Rust: a third of a wake's CPU | 48% * | Missed | [Fresh pages](cold-functions.md#ordinary-rust-apps) |
| Half its time | 46%, with pairs from 30% to 67% * | Met by the median | |
| Guests of 8 to 40 MB: a p99 under 25 ms | At worst 11 ms for 8 MB, 22 for 20 and 42 for 40, in three calls each | Missed at 40 MB | [Data is loaded whole](cold-functions.md#large-components) |
| 50,000 wakes in a second: 99.9% succeed, with a p99 of 20 ms | 89% to 93% | Missed | They need [all 32 cores](cold-functions.md#the-storm) |
| A p99 of 5 ms for warm calls beside them | 72 to 86 ms | Missed | The same |
| No more disk for a dormant service | 566 MiB for 100,000 in one run, against 554 to 560 | Missed by 2% | Not traced |
| 256 bytes of memory for one, at 100,000 | 177 to 211 | Met | |

The axum app's warm call took 0.26 ms, where an earlier build took 0.12 on another machine. workerd's went from 0.23 to 0.39, so we cannot tell the build from the machine.

[The mix of languages](earlier-figures.md#a-mix-of-languages-before-060) had no target. On 28 cores it makes 3,100 to 3,400 calls a second, or 1,000 wakes with none refused.

## Hosting

| Target | Figure | Result | Cause |
|---|---|---|---|
| Millions of custom domains | With 500,000, each of 35,000 calls to random ones reached its own service | Shown for half a million, without certificates | [Adding them](domains.md#half-a-million-names) took 24 minutes on three busy cores |
| No memory for a dormant name | 11 MiB more a node after a restart, or 23 bytes a name | Nearly met | Not traced |
| Lookups are cached | A cached name adds 0.1 to 0.7 ms to a call's median, and another 2.1 to 4.6 * | Met | A lookup is a read at its shard's leader |
| Export by OTLP, to a real collector | All 15,000 spans were taken, at 11 µs of CPU each * | Met | [Its figures](export.md#figures) |

Their 3% of CPU is under [A call's CPU](#a-calls-cpu), and [Switching](switching.md) has an upgrade's pause.

## TypeScript, databases and static files

Tests are in `crates/cli/tests/e2e`, and CI runs them all. None checks a time. A figure with no link is of `ced1df6c` without LTO, on two cores of a machine at a load average of 65 to 340.

| Target | Figure | Result | Test |
|---|---|---|---|
| A new project takes `export default { fetch }`, packages, data and secrets | | Met | `authoring.rs` |
| `jose`, `marked`, Hono's `etag` and the MCP SDK run unpatched | | Met | `guests/typescript.rs` |
| JavaScript answers as Node does | 398 of 409 cases. Nine throw, and two fail their call. | Met but for [those](../guests/web-cases/gaps.txt) | `bodies/web.rs` |
| An edit answers within 2 s: a new TypeScript project | 1.0 to 1.4 s in ten edits * | Met | |
| The same with those four packages and a warm-up | 1.7 to 2.6 s * | Met in seven edits of ten | |
| The same for Flask, which had no target | 31 to 47 s *. One run of `componentize-py` took 34 CPU-seconds. | | |
| TCP is denied until granted, and has HTTP's addresses, fences and shares | | Met, for WASI 0.2 | `capabilities/sockets.rs` |
| Rust and Python use PostgreSQL. Rust also uses TLS, and Redis. | | Met | `capabilities/databases/` |
| A Rust call with its own connection: PostgreSQL, the pooler, Redis | [15 to 23, 2.7 to 4.1, and 1.8 to 1.9 ms](../docs/databases.md#what-a-connection-costs) †*. At a load average over 200, six medians were 43 to 77, 11 to 30, and 8 to 24. | Stated | |
| Static files switch with the generation, need no cell, are stored once and stay in their folder | | Met | `code/files.rs`, `code/files/` |
| A dormant site of 10,000 files and 200 MB costs no memory | [About 600 bytes](static-files.md#many-sites) for one with as many rows †*. Sixty whole ones added 0.9 MiB. | Met but for its rows | |
| Its first byte comes as quickly as a small guest's | Medians of 3.0, 3.6 and 4.2 ms, against 6.4, 4.1 and 3.9 *. The slowest of 36 took 37, against 14. | Met by the median | |
| Python takes Flask, and has an HTTP client | | Met | `guests/python.rs` |
| `torpor kv` reads, seeds and exports | | Met | `key_value/command.rs` |

## Overload

[Each run](earlier-figures.md#overload-before-060) is of `ced1df6c` or `c666a456`, without LTO. Of 24 floods, one met all four of its targets. Each row for a guest counts runs with and without keys. Many machines are not part of this table.

| Target | Figure | Result | Cause |
|---|---|---|---|
| Successes stay over 90% of their best: guests of 1 ms, at 3 and 10 times | 88% to 97% | Met in 10 runs of 12 | |
| Trivial guests, at 3 times | 52% to 90% | Missed in 5 of 6 | Refusals take CPU, so [the roofline](cheap-refusals.md#figures) is about 90% |
| At 10 times | 0% to 44% | Missed | The roofline is about 50%. The rest is not traced. |
| 99% of refusals in 50 ms: guests of 1 ms, at 3 times | 71 to 88 ms | Missed | A flood's first calls [wait as a burst would](one-gate.md#what-is-left). 139 to 172 of its first 250 ms are refused slowly, which is over 1%. |
| At 10 times | 21 to 26 ms, and 36 to 75 with keys | Met without keys | The same, with about 350 calls |
| Trivial guests | 21 to 125 ms at 3 times, and 161 to 842 at 10 | Missed in 10 of 12 | At 3 times, the flood's start. At 10, refusals stay slow throughout. |
| No late answer | None in 21 floods, and 590 to 2,921 in three | Missed for trivial guests at 10 times | We infer that calls lie in the sockets, as the node cannot refuse them fast enough |
| Normal 1 s after the drop | 0.25 to 4 s or more | Met in 14 of 24 | Not traced. One slow quarter of a second counts, whatever caused it. In one run, refusals went on for seconds. |
| A bystander gets 99.9%, beside each of seven noises | 34,440 of 34,440 | Met | For one noise, 720 keys and 600 deploys are too few to prove it |
| Its p99 within 10 ms: beside spinning tenants, handshakes and large wakes | At worst +2, +6 and +8 ms | Met | |
| Beside `all` | +10 to +25 | Missed | The six cores are saturated |
| Beside 50,000 firings | Calls +10 to +11, keys +27 to +30, deploys +35 to +79 | Missed | Their batches fill the core's turns and the thread that applies |
| Beside 1,000 deploys | Calls +5 to +6, keys +21 to +111, deploys +30 to +131 | Missed but for calls | About 100,000 refusals on the one control thread |
| Beside keyed answers of 1 MB | Calls +48 to +79, keys +115 to +176, deploys +151 to +166 | Missed | Call threads and links spend their time on the flood's bodies |
| No refusal at half of capacity, with stalls of 200 ms: guests of 1 ms | 3 of 68,952 | Met in 1 of 3 | Not traced |
| Trivial guests | 0% to 1.4% | Met in 1 of 6 | Not traced. The runs that were offered over 24,000 calls a second refused most. |

The bystander's causes are from [earlier profiles](one-fair-queue.md#what-is-left).

Two figures are worse than earlier ones, though the builds were not run in turn. At ten times, `15b283f5` kept [33% to 50%](cheap-refusals.md#figures) of its trivial calls, against 0% to 39% now.
Beside large answers, `f9ddfcd6` gave plain calls [a p99 of 33 to 52 ms](one-fair-queue.md#paces-and-smaller-batches), against 50 to 81. A profile of a flood on a busy machine
showed no small fix: no function had over 5% of the call threads' time.

## 400 machines

[One run](real-machines.md#the-whole-load-with-one-gate), whose record has what we know of the causes.

| Target | Figure | Result | Cause |
|---|---|---|---|
| 99.99% succeed at the steady peak | 99.83% | Missed | Refusals, a quarter of them at one machine |
| A wake p99 of 1.5 times the floor's plus 3 ms, which is 78 | 250 ms | Missed | Threads wait for cores that they share with the tunnel |
| 99.9% at well entries: the storm | 97.2% | Missed | Code waits to be loaded |
| The hot service | 99.77% | Missed | Little worse than the steady peak |
| The freeze | 99.92% | Met | |
| No late answer at a well entry | 5,095 of 65 million | Missed | Not traced. The floor has late answers too. |
| Nothing is lost | Nothing | Met | |
| At three times the rate, 90% of the successes, and normal 1 s later | 85% of the steady peak's. The second second had 99.0%. | Missed | Refusals take packets and CPU too |
| By the map, 99.9% at 600,000 a second | 98.95% at 614,000, and 99.37% with `trust_clock`. Both hold it at 458,000. | Missed | The machines are three quarters full, and the floor has 99.90% |

## Against the first whole build

```sh
torpor-bench generate --size-kb 72 --changes 0 --services 1000 --active 0.1 --rate 10000 --seconds 5 --keyed 0.1 >t.jsonl
torpor-bench replay t.jsonl --nodes 5
```

| Three alternating runs | `a96de09` | `e85071f0` |
|---|---|---|
| Wake overhead, p99 in ms | 59, 48, 58 | 16, 11, 13 |
| Warm overhead, p99 | 56, 45, 56 | 5.4, 4.8, 5.3 |
| Overhead with a key, p50 | 45, 36, 43 | 3.4, 3.1, 3.4 |
| Calls a second for each core | 865, 926, 869 | 1,271, 1,400, 1,278 |
