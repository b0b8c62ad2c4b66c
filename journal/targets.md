# The targets, met and missed

## Release 0.6.0

Ratios are against 0.5.0 (`994fd73c`). *Open* means that work on the target has not begun, and its figure is that of 0.5.0. [The peak on real machines](peak-on-machines.md) has the runs on 60 and 400.

| Area | Target | Figure | Result |
|---|---|---|---|
| Correctness | No known loss or wrong answer | The known losses are mended. The [known issues](../README.md#known-issues) have what testers found beside them. Top-level code [has its settings](prepared-revisions.md). | Met in part |
| | What every release stored opens whole, and 0.5.0 switches under load with nothing lost | Three stores of 0.5.0 open. Nine [switches under load](one-format.md), four of them with faults, lost nothing. None had Python services or another engine. | Met |
| The peak, on 400 machines | By the map: 99.99% | 99.11%, in [one run](peak-on-machines.md#400-machines) on machines where the floor itself had 90%. On [60 machines](peak-on-machines.md#60-machines), with an earlier build: 100%, 99.995% and 100%, where 0.5.0 had 99.6% to 99.9%. | Missed |
| | Its wake p99: 1.2 times the floor's | 664 ms, and the floor had none. On 60: 70, 64 and 64 ms against the floor's 27, 64 and 26, and 0.5.0's 152 to 256. | Missed |
| | Random entries: 99.95%, and 180 ms | 90.1%. On 60: 100%, 100% and 99.69%, with 99, 99 and 362 ms. | Missed |
| | 50,000 wakes in one second: 99.9% | Of 47,394: 99.96% by the map, and 84.5% at random entries | Met by the map |
| | By the map at 600,000 a second: 99.9% | 79%. At the same rate for each node, 60 machines had 99.985% or more. | Missed |
| | With a frozen node and a power cut | Not played | Open |
| The peak, in the rig | A p99 of 0.6 times when busy and 0.45 when weak. Under 0.1% fail at 1,500 a second. No late answer in an overload. | [1.18 times when busy, and 0.34 when weak](#on-a-quiet-machine). With the hop at 1,500 a second, 9% to 25% fail, against 26% to 41%. [One flood of ten](deadline-rule.md) had late answers. A flood's successes have [a p99 of 62 ms after its first second](deadline-rule.md#hurried-calls), against 85, and about 430 with that second, on a busy machine. The rig was not run again. | Met when weak. The rest is missed |
| Calls for each core | The waking mix 3 times, and the settled mix twice | Waking: [2.9 times](#on-a-quiet-machine), at 498 calls a second a core. The settled mix was not timed. Since then a waking call takes [about 12% less CPU](real-call-roofline.md), on a busy machine. | Missed by a little |
| | Waking JavaScript: 5 times workerd. Half the warm CPU for the API and the page. | 0.27 times workerd, in one run on a busy machine: five times is [out of reach](real-call-roofline.md#the-roofline). [On a busy machine](real-apps.md#a-hono-api-and-a-page-against-050), the API takes 0.52, 0.40 and 0.37 times the warm CPU, and the page 0.50, 0.33 and 0.36. | workerd is missed. Half is met by the median |
| | A small Rust guest on 8 cores: twice `wasmtime serve` | With `hello.wasm`, [1.0 to 3.4 times](#a-small-guest-on-eight-cores) in six rounds, and 2.8 at the median. That is no gain: 0.5.0 was as quick or quicker in five of them. The guest that gave 1.24 times was not run. | Met for that guest |
| | The capacity with 55% active: 70% of one hot service's | 30% | Open |
| | A waiting JavaScript stream: a third of its memory | [174 KiB](faster-javascript.md#the-pages-that-were-left) of its host's memory, against 878 in the same test | Met |
| JavaScript | Ordinary apps run unmodified, at under 5% of cost to a plain Hono app | Six frameworks, Express, both PostgreSQL drivers and better-auth [run as they are](real-apps.md#figures). On a busy machine, Hono's cold call and disk are [as before](real-apps.md#a-hono-api-and-a-page-against-050), and its warm CPU is half. The AI SDK's 10,000 tokens take [about 3 of their 5 s](streams-in-javascript.md#in-a-real-node), and did not fit while the machine was at its busiest. | Met, but for the stream on a saturated machine |
| | A sign-up and a sign-in with better-auth in 1 s | 0.33 to 0.52 s, on a busy machine | Met |
| | The time of a change of secret, where top-level code reads it | 0.3 s for a small script and 1.2 to 1.6 s for better-auth, on a busy machine. The first for an engine takes 6 s. | Measured |
| Python | Django, Flask and FastAPI run unmodified | 3 of 3, with PostgreSQL, also with [`psycopg2` and `create_all()`](python-ordinary-apps.md). Other top-level code has no network. | Met |
| | A third of the cold call, a fifth of the disk, and an edit in 3 s | [On a busy machine](python-engine.md#what-it-gains), with a framework that three tenants have: 0.12 to 0.27 of the cold call, but 0.62 in one run of six; 0.02 of the disk; 1.4 to 1.7 s | Met |
| | Django and FastAPI beside CPython, with no target | [On a busy machine](python-ordinary-apps.md#beside-cpython): a cold call in 14 to 25 and 11 to 20 ms, where CPython starts with a second of CPU. A warm call takes 2.4 to 3.4 and 5 to 14 times CPython's CPU. | |
| A sick machine | Others keep twice their healthy p99, and 99.99% | [Five nodes, three quiet runs](../docs/performance.md#a-sick-node): 4.3 to 6.6 ms beside every fault, against a healthy 4.9 to 6.0. None failed. Ten nodes were not measured. | Met on five nodes |
| | Background work keeps others' writes under 30 ms at p99 | [Three nodes on a busy machine](background-work.md), one run each: 20 ms beside a deletion and 94 beside a tick, against 10 to 13 | Met for a deletion, and missed for a tick |
| Jobs | 10,000 a second for one service, 25,000 for many, and a start within 25 ms | On a quiet machine in three runs: 8,829 to 22,525, 9,416 to 15,846, and p99 36 to 175 ms to the end of the job. All were accounted for. That was before [a change that saves a quarter of the busiest thread](jobs.md#the-lanes-that-every-job-passes). | One service: met in one run of three. The others: missed |
| | Ten million wait in 10 bytes each and no CPU. Another tenant's job starts within 100 ms behind a million. | Only small runs of a debug build, with five nodes on three busy cores: 216 bytes each for 500,000 jobs, with 290 ms of CPU a second against 270 without. Behind 100,000, the worst took 197 ms to its end. One busy node of a release build took [6.6 bytes each for five million](jobs.md#what-holds-memory-at-rest), half of it a cache at its bound. Five replicas of ten million would take about 21. | Not measured at full size. The small runs miss. |
| WebSockets | 200,000 idle ones on 0.2 cores, at 8 KiB each | 24 nodes refused some of them in three runs of three, [for want of room](websockets.md#an-idle-connection). That is mended, and one such node holds 9,915, but the full size was not run again. On a busy machine, [5,000 take 3.9 KiB each](websockets.md#figures) (12.2 with TLS), and no CPU that shows. | Missed |
| | A million deliveries a second, with a p99 of 50 ms | [Three quiet runs](../docs/performance.md#websockets): 988,000 to 991,000 of a million that were offered, with 26 to 44 ms | Within 1.2% |
| | Twice Pushpin's echoes and deliveries for each core | 17 to 21 times, and 8 times | Met |
| | Bystanders keep 99.99% while a node's clients reconnect | All of 26,839 calls, beside 5,000 clients on a busy machine | Met at that size |
| An operator | Yesterday's logs, a ranking by CPU, a quota on it, a hold, and usage by day | Built: [logs](stored-logs.md) and [the others](cpu-of-tenants.md). Their speed was not measured. | Met |
| | Scoped operator tokens, rotating the key of secrets, and a fleet's settings in one place | Not built | Open |
| Backups, on a very busy machine | With 200,000 services under load, the newest is under 60 s old | [A backup](bucket-backups.md#figures) of 200,000 idle services takes 6 s. With 20,000 under load, the newest was at most 15.6 s old. | Met in part |
| | Bystanders' p99 rises by under a fifth | 1.4 to 2.0 times, with the command and the store on the nodes' cores | Missed |
| | Twelve nodes restore at 70% of the disk's speed | One node writes code at 490 MB/s, a fifth of that. Twelve on three cores wrote mostly rows at 35 MB/s. | Missed |
| The release | New features cost a plain call at most 3% | [18 quiet rounds](plain-call.md): a median of 54.2 µs against 54.3. Paired runs on a busy machine found 3.1% ± 1.4. Both were before HTTP/2 moved to `h2`, and before the nearest second clock. | About at the limit |
| | A dormant service takes under 256 bytes | [202 and 187](idle-memory.md#pages-that-small-blocks-kept) after a restart, in two runs of a development build on a busy machine. About 1,600 at 20 s after an import. | Met after a restart |

### On a quiet machine

Three alternating runs of release builds on a 32-core AMD EPYC. The three benchmarks ran side by side, each on cores of its own, with the load tool of `c9baea5f`.

```sh
torpor-bench apps --loads waking --services 10000 --cores 4 --window-ms 4000
torpor-bench scenario busy-machines --seed 1 --routes floor,map,double-hop
torpor-bench versus examples/hello/hello.wasm --cores 2 --clients 32
```

| Measure | `994fd73c` | `c9baea5f` |
|---|---|---|
| Waking apps: calls a second for each core | 171; 186; 174 | 462; 567; 498 |
| Their wake p99 at 70% of that, ms | 131; 123; 103 | 57; 61; 36 |
| Their GiB | 2.4; 2.5; 2.5 | 6.2; 6.2; 6.3 |
| Busy machines, by the map: wake p99, ms. The floor has 23 to 28. | 53; 48; 50 | 102; 52; 59 |
| Weak machines. The floor has 69 to 82. | 166; 192; 203 | 65; 90; 56 |
| Of those 35,006 calls, failed | 0; 0; 0 | 2; 2; 0 |
| Busy, with the hop at twice the rate: failed, of 35,042 | 9,286; 14,236; 11,740 | 8,767; 4,909; 3,158 |
| A plain call, in figures that [did not repeat](plain-call.md): calls a second on two cores | 28,898; 32,486; 30,915 | 23,014; 27,597; 23,949 |
| Its µs of CPU | 57; 50; 52 | 69; 61; 64 |

The waking load has half the services and half the cores of its full size, and each build ran apps that it had built itself. Its gain is of the engines and of kept images together.
Every run of `c9baea5f` had two to five calls with no answer. The load tool then did not resend a request that crossed a `GOAWAY`, which is the likely cause, and is mended.

**Where the time goes now.** With real apps a call takes 2 ms of a core, where it took 5.7. On weak machines the tail is at the floor. On evenly busy ones it is twice the floor, as before, and the hop still overloads them.

### A small guest on eight cores

Thousands of calls a second on a quiet machine, by `torpor-bench versus examples/hello/hello.wasm --cores 8 --clients 32 --rounds 2`, three times. In the second run the machine's host took 153 s from it.

| Server | First | Second | Third |
|---|---|---|---|
| `994fd73c` | 82; 94 | 51; 54 | 98; 123 |
| `337db811` | 81; 88 | 20; 44 | 102; 93 |
| `wasmtime serve` 48, with the better of its settings for fresh instances | 28; 29 | 21; 21 | 30; 33 |
| The same, reusing an instance | 134; 60 | 41; 71 | 189; 171 |

### What the fixes cost

Three alternating runs on a quiet 32-core AMD EPYC, of `torpor-bench versus examples/hello/hello.wasm --cores 2 --clients 32` and `torpor-bench tenancy --rates 200,10000`.

| Measure | `994fd73c` | `dbb961fd` |
|---|---|---|
| Calls a second on two cores | 30,379; 29,873; 31,454 | 27,687; 28,251; 28,828 |
| µs of CPU for each | 50.7; 49.9; 50.7 | 54.2; 54.5; 51.5 |
| At 10,000 a second on three nodes, µs for a plain call | 347; 340; 351 | 340; 351; 345 |
| For a read | 687; 716; 728 | 706; 722; 726 |
| For a write | 853; 864; 876 | 858; 882; 870 |
| For a call with a key | 669; 679; 688 | 678; 697; 683 |
| For one with a key that writes | 935; 953; 937 | 923; 957; 942 |

The loss on two cores did not come back. In nine further runs each, `994fd73c` made 24,958 to 30,613 calls a second with a median of 29,162, and `b25f50f4` 26,308 to 32,621 with 30,034.
On a busy machine it had been 3% to 4%, and the profiles differed by under 0.3% in every function but the kernel's clearing of pages, at 0.6%.

### The waking load

Three alternating runs of [`torpor-bench apps --loads waking`](../docs/app-loads.md) on such a machine, with 20,000 services on 8 cores. Each build first took 5 to 6 minutes to deploy them, on 25 GiB of disk.

| Measure | `994fd73c` | `b25f50f4` |
|---|---|---|
| Calls a second for each core | 171; 169; 186 | 196; 215; 206 |
| Wake p99 at 70% of that, ms | 145; 144; 88 | 338; 110; **21,819** |
| Refused then, % | 0; 0; 0 | 0.44; 0; **43** |
| GiB | 5.3; 5.4; 5.5 | 5.3; 5.3; 5.4 |

Half of all calls load code, while the node uses a sixth of its memory. The gain was not timed change by change.

**The third run collapsed.** [Three feedbacks](kept-images.md#the-collapse) that could have caused it are gone since. The machine's cores waited 6 s for their host in that run, against at most 2.1 s in the others. The tool sends refused calls again, which may have kept an overload going.
The later build also gets a fifth more calls in that step. A regression is not ruled out.

# Earlier targets

[Performance](../docs/performance.md) has the method and each run. Ratios are of medians, against release `14d1862`. A figure marked † is from an earlier build, and one marked * from a busy machine.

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

[The mix of languages](../docs/performance.md#a-mix-of-languages) had no target. On 28 cores it makes 3,100 to 3,400 calls a second, or 1,000 wakes with none refused.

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

[Each run](../docs/performance.md#overload) is of `ced1df6c` or `c666a456`, without LTO. Of 24 floods, one met all four of its targets. Each row for a guest counts runs with and without keys. Many machines are not part of this table.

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
