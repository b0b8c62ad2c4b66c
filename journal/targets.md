# The targets, met and missed

## Release 0.7.0, under way

The rows are those of the list of 0.6.0's bugs: L loses or leaks, C stops others, W answers wrongly, O is overload, H hangs, R is rare, and T is a weakened test.
*Fixed* means that the row's scripts were right on real processes, with and without their trigger, on a busy machine. [The known issues](../docs/known-issues.md) have all that is left, much of it found by those who tried to break the fixes.

| Rows | State | What is left |
|---|---|---|
| L1, L2 | Fixed | `executed` is still a public field, so no type forces the doubt to be kept. Nodes of one machine now stop in a move whose other machines die. |
| L3 to L6 | Fixed | Keys across several restores, an old attempt beside a restored job, and a recovery of only a callee's shard. `restored-job-is-done-without-its-work` failed in two of five runs at a load of 140, once traced to its own guest. |
| L7 | Fixed | A tick's or a Python job's work after its response. A dead leader's claimed attempts count. |
| L8 | Fixed | A guest that fetches its client's URL |
| L9, L12, L13 | Fixed, and again after testers got past each | |
| L10, L11, L14 | Fixed | An `RLock`, a lifespan inside a package, and uploads that the app resets |
| L15, L17 | Fixed | |
| L16 | Fixed | Recoveries with most clocks behind, and times to live |
| L18 | Fixed on a smaller copy of its script: 40 and 115 lost, against 387 | Those figures are from before [a later repair](bugs/starved-cluster-loses-ticks.md), and must be taken again |
| C1, C2 | Fixed | The search for other sizes did not cover schedules, stored logs, backups or overflows, and no fuzzer ran. Chained instances. |
| C3 | Fixed | It now hides a bad uplink beside large writes |
| C4, C5 | Fixed | Bodies of unknown length, and connections that name no host |
| W1, W2, W4, W5 | Fixed | |
| W3, W7, W8 | In part | Corners of `eval` and `Intl`; `top`, mistyped tenants and a paused clock; the console's smaller points |
| W6 | Not begun | |
| H1 | Fixed | An idle socket's memory was not measured again |
| H2 | Fixed but for loss | A link with 30% loss was reported after 22 s on real nodes |
| H3, H6, H7, H9 | One, two, four and two cases | The rest |
| H4, H5, H8, H10, O1 to O5, R1 to R5 | Not begun | |
| T4, T5, T6, and T2's restores | Strict again, each checked by a second reader | T2's pause, T1 and T7. T3 is [traced and mended](bugs/writes-overlook-their-shards-reservations.md), but its bound is not yet back at 0. |
| What 0.6.0 stored opens whole | Met, by recorded clusters | |
| A real 0.6.0 cluster with jobs, sockets and a prepared service switches under load | Met on three builds, the last `8968186f`, with nothing lost or doubled | |
| 50,000 fresh seeds | A few hundred ran | Random seeds have no restore |
| What the fixes cost in speed | Not measured on a quiet machine | [Python's](early-work-as-trials.md) is from a busy one |
| The manual does not grow | Missed, by about 1,500 words | |

Second readers found these changed tests weaker. Each needs a replacement:

- `a_replica_that_is_down_holds_no_tick_back_for_long` has no wrong clock. The test that it replaced should be ported to a recovery.
- `a_quorum_of_later_members_that_a_recovery_shuts_out_loses_nothing` lets a later plan list an unwitnessed group even if no power was cut.
- `a_move_on_slow_disks_leaves_no_key_undecided` checks for lost leases only in its first seed.
- The restore of an old schedule no longer compares a copy's release with the original's.

## Release 0.6.0

Ratios are against 0.5.0 (`994fd73c`). Figures are medians of three alternating runs on a quiet machine, unless a row says otherwise. [Performance](../docs/performance.md) has the tables, and [the release's figures](release-figures.md) every run.
They are of `d3b0bae6`, `36c913b4` and `97296234`. The release has some repairs more, and was not timed itself.

| Area | Target | Figure | Result |
|---|---|---|---|
| Correctness | No known loss or wrong answer | No loss is known. [Wrong answers](../docs/known-issues.md#wrong-answers) are left for former secrets, for ticks under several wrong clocks, and in corners of JavaScript. | Met in part |
| | What every release stored opens whole, and 0.5.0 switches under load with nothing lost | A cluster with [every kind of data](release-checks.md#a-real-cluster-of-050) switched twice and lost nothing. Its backups restore, and its projects deploy. | Met |
| The peak, on 400 machines | By the map: 99.99% | 99.11%, in [one run](peak-on-machines.md#400-machines) on machines where the floor itself had 90%. On [60 machines](peak-on-machines.md#60-machines-again): 99.998% and 100%. | Missed. Met on 60. |
| | Its wake p99: 1.2 times the floor's | 664 ms, and the floor had none. On 60: 91 ms twice, or 2.4 and 2.8 times the floor's. | Missed |
| | Random entries: 99.95%, and 180 ms | 90.1%. On 60: 99.996% and 99.55%, with 181 and 362 ms. | Missed |
| | 50,000 wakes in one second: 99.9% | Of 47,394: 99.96% by the map, and 84.5% at random entries | Met by the map |
| | By the map at 600,000 a second: 99.9% | 79%. At the same rate for each node, 60 machines had 98.5% and 99.8%. | Missed |
| | With a frozen node and a power cut | Only [on 60](peak-on-machines.md#a-frozen-node-and-a-power-cut): healthy entries kept 100% and 99.95% by the map. No answer was wrong. | Not played on 400 |
| The peak, in the rig | A p99 of 0.6 times when busy, and 0.45 when weak | 0.80 and 0.50 | Missed |
| | With the hop at 1,500 a second, under 0.1% fail | 30%, against 42% | Missed |
| | At three and ten times capacity, no late answer and no fewer successes | Met with guests of 1 ms. With trivial guests at ten times: 8,237, 90,045 and 0 late answers, and a third of the successes. | Missed, and worse than 0.5.0 |
| Calls for each core | The waking mix: 3 times | 2.9 times, at half the size: 477 calls a second a core | Missed by a little |
| | The settled mix: twice | 3.1 times: 709 | Met |
| | Waking JavaScript: 5 times workerd | 0.57 times, with a seventeenth of its wake p99. Five times is [out of reach](real-call-roofline.md#the-roofline). | Missed |
| | Half the warm CPU for the API and the page | 0.47 and 0.42. Busier neighbours in the turns of 0.5.0 may explain a fifth of that gain. | Met, within the noise |
| | An ordinary small Rust guest on 8 cores: twice `wasmtime serve` | 1.6 times, and 1.8 for `hello.wasm`. On 2 cores it is 2.1 to 2.2. | Missed |
| | The capacity with 55% active: 70% of one hot service's | 62% | Missed |
| | A waiting JavaScript stream: a third of its memory | [174 KiB](faster-javascript.md#the-pages-that-were-left), against 878 in the same test | Met |
| | 100,000 dormant JavaScript services cost nothing | Only [10,000](idle-memory.md#dormant-javascript-services) were run | Not measured |
| JavaScript | Ordinary apps run unmodified | Six frameworks, Express, both PostgreSQL drivers and better-auth [run as they are](real-apps.md#figures) | Met |
| | That costs a plain Hono app at most 5% | Its cold call and warm CPU are about half. Its disk is 0.90 MB against 0.79. | Missed for disk |
| | A sign-up and a sign-in with better-auth in 1 s | 0.33 to 0.52 s, on a busy machine | Met |
| | The AI SDK streams 10,000 tokens within the default limits | They take [about 3 of their 5 s](streams-in-javascript.md#in-a-real-node), and did not fit on a saturated machine | Met, but for that |
| Python | Django, Flask and FastAPI run unmodified | 3 of 3, with PostgreSQL | Met |
| | A third of the cold call, a fifth of the disk, and no more warm CPU | 0.13, 0.02 and 0.4, once a node has the framework | Met |
| | An edit answers within 3 s | [1.4 to 1.7 s](python-engine.md#what-it-gains), on a busy machine | Met |
| A sick machine | Others keep twice their healthy p99, and 99.99% | On five and on ten nodes, no fault raised the median p99, and no call failed | Met |
| | Background work keeps others' writes under 30 ms at p99 | One run: 12 ms beside a rebuild, 9 beside a deletion, and 47 beside a tick | Missed for a tick |
| Jobs | 10,000 a second for one service | 20,660 and 19,811 | Met |
| | 25,000 for many | 25,437 and 23,312 | Met in one run of two |
| | A start within 25 ms at p99 | 27 and 29 ms, to the job's end | Not shown |
| | Ten million wait in 10 bytes each and no CPU | The run did not end in its time. One node took [6.6 bytes each for five million](jobs.md#what-holds-memory-at-rest), so five replicas would take about 21. | Not measured, and probably missed |
| | Another tenant's job starts within 100 ms behind a million | Up to 197 ms to its end, in one run | Missed |
| WebSockets | 200,000 idle ones on 0.2 cores, at 8 KiB each | One run held 199,992 at 3.9 KiB, with no more CPU than without them, but 1.1 cores in all. Its final check found a connection ended. | Met for memory. The run failed. |
| | A million deliveries a second, with a p99 of 50 ms | 990,000 and 991,000, with 97 and 26 ms | Within 1% in one run of two |
| | Twice Pushpin's echoes and deliveries for each core | 16 and 7 times | Met |
| | Bystanders keep 99.99% while a node's clients reconnect | All of 26,839 calls, beside 5,000 clients on a busy machine | Met at that size |
| An operator | Yesterday's logs, a ranking by CPU, a quota on it, a hold, and usage by day | Built: [logs](stored-logs.md) and [the others](cpu-of-tenants.md). A newcomer followed each runbook under load. | Met |
| | Scoped operator tokens, rotating the key of secrets, and a fleet's settings in one place | Not built | Missed |
| Backups, on a very busy machine | With 200,000 services under load, the newest is under 60 s old | [A backup](bucket-backups.md#figures) of 200,000 idle services takes 6 s. With 20,000 under load, the newest was at most 15.6 s old. The full run did not end in its time. | Not measured at full size |
| | Bystanders' p99 rises by under a fifth | 1.4 to 2.0 times, with the command and the store on the nodes' cores | Missed |
| | Twelve nodes restore at 70% of the disk's speed | One node writes code at 490 MB/s, a fifth of that. Twelve on three cores wrote mostly rows at 35 MB/s. | Missed |
| The release | New features cost a plain call at most 3% | 12% and 6% in two sets of 24 pairs. [Paired profiles](plain-call.md#the-release) show about 3%. | Missed |
| | A dormant service takes under 256 bytes | 191 after a restart, against 350 | Met |
| | Against the baseline `a96de09` | A wake p99 of 17 ms against 56, and 1,145 calls for each second of CPU against 900 | Measured |
| | A record of clients under faults keeps every promise | [The first record](release-record.md) and a reading found two wrong answers, which are fixed. Its repeat on `43d02ea7`, with 132 faults and 35,224 calls, broke no rule. | Met |
| | The scripts of earlier bugs are right | [325 of 338 at once](release-checks.md#the-scripts-of-earlier-bugs), and seven on a rerun or once they were brought up to date. Four show stated limits, and two show open bugs. | Met but for those two |
| | 100,000 random seeds hold | [18,171 ran](simulator-findings.md), with 2,002 of `hidden-pause` and about 100 of each other scenario. Eleven failed, none with a loss or a wrong result. Each is traced, and four are open bugs. | Missed |
| | The README's commands and an install from git work, and no dependency has an open advisory | They work. ruzstd is updated. protobuf 2 stays, as raft needs it, and [parses nothing](release-checks.md#dependencies). | Met but for protobuf |

## Figures along the way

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
