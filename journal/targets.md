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

[Earlier targets](earlier-targets.md) has those of the releases before.
