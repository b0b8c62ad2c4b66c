# Why a sparse call is slow, and what helps

## The problem

At 750 calls a second, a call takes about nine times the CPU that it takes in a saturated node. [Its profile is flat](call-profile.md). We had put that down to cold caches, with no proof.

## How it was measured

One node on two cores of a 32-core AMD EPYC virtual machine gets the sparse trace of [that comparison](earlier-figures.md#against-release-14d1862), over HTTP/2. All builds in a table ran
at the same time on the same cores, each from a file of its own. Two links to one file share their pages, which made each look 14% better than a private copy.

## Changes to the source

Without LTO, beside builds. Each cell is the ratio of the node's CPU after and before the change, in one round of 4 s.

| Change | Rounds |
|---|---|
| A thread keeps freed blocks of all sizes up to 32 KiB, in 40 sizes instead of 132 | 0.98, 1.01, 0.99, 0.99, 1.00 |
| The core's tables box their values, and headers know whether any is Torpor's | 1.01, 0.99, 0.99, 1.00 |
| Hash tables for a host's code, tenants and memory, and its call's future is not copied | 1.01, 0.99, 1.00, 1.00 |
| A pinned call and its activation are boxed once, and no longer copied at each stage | 1.05, 1.00, 1.05, 0.96 |

Each was aimed at 1% to 3% of a profile's samples, and none gains more than the noise.
With LTO, on an idle machine, the first three together gave 0.99, 0.98 and 1.01. Saturated on 16 cores they gave 0.95, 0.95 and 0.98.
We also take a peer's envelope with no timer, no queueing for memory and no look into the other lanes' queues. That was not measured by itself.

## One host in place of two

A fifth of the trace's calls sleep. They kept the first host's count of busy cells high, so the [spare host](threads.md#the-choice) took nearly half of all calls, and both loaded the code.
A node with only one host took 0.90, 0.90 and 0.86 of the CPU, which is the most that a better rule can give.

A host's ring already says whether it sleeps. It now also says whether it uses at most an eighth of its memory and of its wide cells. The driver reads both before each turn, and for the next 4 ms
the core leaves up to 32 of that host's calls out of its count. A host that computes does not sleep, and one that fills its memory has no ample room, so such calls spread as before.

| Four rounds | Before | After |
|---|---|---|
| The node, µs a call | 596, 587, 608, 444 | 563, 548, 545, 414 |
| Its hosts | 260, 278, 290, 208 | 229, 245, 244, 183 |
| Warm overhead over all rounds, p50 / p99 / p99.9 in ms | 1.06 / 5.1 / 8.1 | 1.02 / 4.9 / 10.3 |

That is 7%. A host that lies about its rest draws no more than those 32 calls. The simulator's hosts never say that they rest.

## What gained nothing

A library that was loaded into the node and its hosts did each of these. Ratios are of two rounds at 400 calls a second.

| Idea | Ratio |
|---|---|
| The program's text copied into huge pages | 1.04, 1.07 |
| The heap in huge pages | 1.00, 1.06 |
| At each wakeup, prefetch the lines of code that a profile had seen: 6,900 on 800 pages in the front, and 4,800 on 515 in a host | 1.02, 1.03 |
| All three | 0.98, 1.00 |

So neither the TLB nor the caches for code explain the cost by themselves. A virtual machine's huge page may also lie on small ones of its host.
Inlining and layout do help, so we now suspect the branch predictor most. This machine has no counters to show it.

## Build settings

With LTO, on an idle machine. Each cell is the ratio to the plain build, in one run.

| Setting | Ratio | Verdict |
|---|---|---|
| Optimise for size | 1.23, 1.18, 1.20 | Smaller code makes more calls |
| One codegen unit | 0.92, 0.94, 0.94 | The build took 501 s against 317. Not taken. |
| A program at a fixed address | 0.92, 0.93, 0.94 | Not taken: the processes that face clients and guests would lose their random layout |
| Direct calls in place of calls through the table of addresses | 0.99, 1.00, 0.97 | We had taken this for the cause of the row above |
| That, and no jump tables | 0.98, 0.98, 0.94 | Not worth a flag in every build |
| Direct calls, and copies of up to 288 bytes inline | 0.99, 0.99, 0.98 | Nothing more |
| [Trained by a profile](trained-build.md) | 0.76, 0.77, 0.79 | The archive had this |
| Trained, with direct calls, cold blocks split off and blocks laid out for the cache | 0.75, 0.74, 0.75 | The archive has this now |

## Each protocol, against the release

`14d1862` against `38eea66b`, without LTO and beside builds, in µs a call over three rounds of 3 s. The first 6 s of the trace are left out.

| Load | Release | Now | Ratio |
|---|---|---|---|
| HTTP/2 | 502, 524, 621 | 369, 381, 474 | 0.73 to 0.76 |
| HTTP/1.1 | 617, 564, 592 | 441, 406, 400 | 0.68 to 0.72 |
| HTTP/2 with TLS | 637, 574, 562 | 467, 414, 436 | 0.72 to 0.78 |
| HTTP/1.1 with TLS | 473, 494, 541 | 357, 341, 351 | 0.65 to 0.76 |

At only 75 calls a second for each of five nodes, `50be187a` gained nothing: 2,089, 2,097 and 2,074 µs against 2,094, 1,969 and 1,969. Its hosts took 200 µs less and its call threads 190 more,
which we put down to the [checks of the clock](second-clock.md). A ninth of its profile was code being stored again after its first calls.

## The roofline

Shares of one profile of the sparse call, before the changes above:

| Part | Share |
|---|---|
| The kernel: three wakeups of another core, and two sleeps | 17% |
| The kernel: TCP | 7% |
| The kernel: guests' memory, clocks and timers | 4% |
| The guest, and writing and clearing its memory | 8% |
| Wasmtime | 6% |
| Hyper, `h2`, `http` and Tokio | 10% |
| All the rest: our code with its tables, copies and allocations | 48% |

A fresh instance in another process, behind hyper, needs the first six rows: about 210 µs of 400. The target of 2.5 times the release is 222 µs, so it leaves next to nothing for code of our own.
No module of ours has more than 2.4%, and the changes above show that trimming them one by one does not add up.

## The targets

Release builds of `14d1862` and `de97aae0`, with no training, three times each. Cranelift and the simulator were built with less optimisation, to save time. Nothing else ran in the machine,
but its host was busy. Replays begin cold, and the two builds ran side by side on cores of their own.

| µs a call | Release | Now | Calls for each core, by medians (target 2.5) |
|---|---|---|---|
| One two-core node, 750 a second | 539, 571, 576 | 474, 428, 487 | 1.2 |
| Five nodes, 5,000 a second, a tenth keyed | 1,150, 1,053, 1,093 | 912, 802, 874 | 1.25 |
| Ten nodes, 7,500 a second, about half forwarded | 746, 887 | 685, 757 | 1.1 |
| `hello` on 2 cores, saturated | 87, 92, 91 | 44, 53, 48 | 1.9 |
| `hello` on 16 cores, saturated | 107, 143, 99 | 78, 76, 77 | 1.4 |
| An echo of 1 MiB on 2 cores | 5,994, 4,657, 4,932 | 6,411, 4,845, 5,792 | 0.85 |

**All are missed,** and a large echo is slower than in the release: 248, 322 and 259 calls a second against 312, 393 and 369. [The last section](#the-large-echo) has more.

| `hello`, thousands a second | Torpor | `wasmtime serve` 48.0.8 | Target of twice |
|---|---|---|---|
| 2 cores | 35.0, 28.1, 35.1 | 14.3, 14.3, 13.6 | 2.5, 1.96 and 2.6: met by the median |
| 8 cores | 84, 94, 96 | 33, 34, 31 | Not shown: about 2.0 against the peer's earlier 48 |
| 16 cores | 128, 141, 139 | 30, 32, 30 | Missed: 1.4 to 1.8 against the peer's earlier 79 to 101 |

These runs had only 32 clients for each core. On 8 and 16 cores the peer did far worse than [before](call-profile.md#against-wasmtime-serve), so we do not take those figures for its best.

**A wake p99 of 3 ms is missed.** In one run of `scenario wake` on 22 cores, it was 28 ms at 70% of 106,000 calls a second, 14 at 35% and 3.1 at 1%. An earlier build took 6.4, 4.6 and 3.3.
Loading code took 1 ms at p99, and nearly all the rest was waiting. The machine's cores waited 5% as long as they ran, so this does not tell a slower build from a busy host.
It was [partly the build](core-lock.md#on-a-quiet-host-it-loses).

## The large echo

With 64 clients the loss did not come back: `948f162b` made 376, 429 and 407 echoes a second, against the release's 293, 372 and 425. With 16 they are level.

With two clients it is real: 264, 254 and 292 against 274, 412 and 457. The node then uses 1.1 cores, and in a profile one host had ten times the samples of the other.
We take [the rule for resting hosts](#one-host-in-place-of-two) for the cause: a host sleeps while a large response waits for credit, so it also gets the next call. We did not change it.

That guess was wrong. `f444ccd8` spread such calls over the hosts and gained nothing, as the kernel ran both hosts on one core, so we removed it. A large response needed seven passes of its host's loop,
each behind another guest's turn. Since `733c4a05` it leaves between two turns.

With two clients, `ced1df6c` makes 322, 384 and 259 echoes a second, against the release's 297, 436 and 301. We did not measure that change by itself on a quiet machine. 64 clients had [a new problem](large-refusals.md).
