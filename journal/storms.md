# Storms, overload and noise on real processes

[Earlier figures](earlier-figures.md#the-manual-before-060) has the machine and the commands. The last two sections are about the figures
there. Before them, there were three rounds of measurement, on different machines of one kind, with many changes between
them. So no gain below can be given to one change alone.

## Against the baseline

20,000 services on five nodes at 20,000 calls a second. Every promise held in every run. Times are p50 / p99
in milliseconds.

| Build | Success | Wake | Warm | Keyed | Load tool's lateness | Calls per core |
|---|---|---|---|---|---|---|
| `baseline` (`a96de09`) | 99.947% | 8.5 / 663 | 3.8 / 484 | 53 / 663 | 0.17 / 59 | 996 |
| | 100% | 9.1 / 305 | 4.4 / 215 | 57 / 312 | 0.18 / 115 | 994 |
| | 100% | 9.2 / 259 | 4.4 / 172 | 60 / 276 | 0.19 / 67 | 982 |
| `af8cdd5` | 99.861% | 3.8 / 61 | 1.9 / 47 | 33 / 97 | 0.10 / 2 | 1,030 |

The new build refuses more. Some of its gain in the tail may be the machine's: in the first round even a
cluster with no noise had a p99 of 57 ms, against 2.5 ms in the second, and we did not find out why.

## Before and after

| | `81ae615` | `af8cdd5` |
|---|---|---|
| Storm: wakes that succeed | 18.4%, 24.0% | 28.8%, 26.0% |
| Storm: p99 of those | 980, 968 ms | 173, 213 ms |
| Storm: wakes that miss their deadline | 861, 545 | 0, 1 |
| Storm: warm calls that succeed | 16.8%, 14.9% | 24.6%, 22.6% |
| Overload, worst second: 1 ms, trivial, and both keyed | 80%, 0%, 74%, 75% | 86%, 51%, 86%, 91% |
| Overload, trivial: capacity, late answers | 30,830, 462,921 | 21,475, 40,046 |
| Modest tenants' p99 beside spinners, sleepers, flood, crawler, uploads | 141, 160, 165, 119, 50 ms | 9, 5, 43, 5, 12 ms |
| Modest tenants' success beside hogs, and beside all | 98.3%, 30% | 98.1%, 51% |

The fall in trivial capacity is unexplained. The search moves in steps of a half, and this is one step.

## The storm

**The disk rules the target out.** 50,000 files of 272 KB are 13.6 GB, and `fio` read 2.0 GB/s at that size.
Storms reached about 3 GB/s. A file shrinks to 87 KB under `zstd -1`, and `fio` made 27,400 reads a second of
that size, so compression alone would not do either. We did not build it.

**So does the CPU.** The storm's five seconds took 40 s of CPU, of which the warm traffic explains about 14.
That leaves 26 s for a storm in which 14,423 wakes succeeded. With code read ahead, schedules still took 1.9 s.
The largest symbol in a profile was `_raw_spin_unlock_irqrestore`, in every kind of thread, which we read as
the cost of waking another virtual CPU. A call crosses threads six times.

**Loads had no bound for a host.** Each of 1,000 tenants could have eight, and the median load took 336 ms.
A host now runs 32, and lets a quarter of its cells wait for one. A call also stays on the host that has its
code until that host is half as busy again as another. The median load fell to 24 ms.

We expected that to protect warm calls, and it did not. The wait moved to before a call's first turn, where
its median is 106 ms. Our untested guess: sharing is by tenant, so 20 warm tenants get little beside 1,000
waking ones, and nothing prefers code that is loaded.

## The other misses

| Miss | Evidence | Reading |
|---|---|---|
| Late answers to a flood of trivial calls | Clients saw refusals after 2,068 ms at p99, and `Server-Timing` showed a queue of 812 ms | Requests wait unread in HTTP/2 connections, where no deadline runs yet. Refusing a trivial call saves too little to catch up |
| Slow keyed refusals | A median of 149 ms | A refusal is recorded before it is sent |
| Failures beside hogs | 2% in all three runs | Found later: see [host scheduling](host-scheduling.md) |
| Calls in flight | At 100,000 a second the nodes used 58 s of CPU for a phase of 2 s | The machine is full at about 70,000 calls a second |

Nothing was tried against these after they were measured.

## What the load tool needed

- HTTP/2, because 20,000 descriptors cannot hold 30,000 calls over HTTP/1.1.
- Nodes confined to a few cores for overload, so that the senders can offer three times their capacity.
- A `cpu` guest that counts only the time in which it runs. It used to spin until a time of day, so calls that
  shared a core overlapped their work. The baseline's tool has the old guest, which does less under contention.

## The third round

Between `af8cdd5` and `d09232e`, code went into compressed packs, the front was rewritten, and hosts got
[other memories](guest-memories.md), [another way to load](code-cache.md) and [shorter turns](host-scheduling.md). One run each,
on two machines of one kind.

| | `af8cdd5` | `d09232e` |
|---|---|---|
| Storm in 1 s: wakes, and warm calls, that succeed | 28.8%, 24.6% | 61.4%, 99.9% |
| Storm in 2 s | 52.5%, 33.3% | 100%, 100% |
| Disk for three replicas | 50 GB | 18 GB |
| Modest tenants' p99 beside spinners, hogs, flood, crawler | 9.1, ∞, 43, 4.5 ms | 3.1, 18.0, 18.6, 2.9 ms |
| Their success beside all | 50.6% | 93.7% |

The storm is now at two limits at once. The disk gives 21,000 to 26,000 reads a second of this size. And a wake costs about 1 ms of CPU in
all processes (51 s for 50,000 at a gentle rate), so 30,000 a second fill the machine, and warm calls wait for a core.

We expected a warm call to cost a host its 20 µs. At 5,000 calls a second on eight hosts it cost about 170, under `perf`: a host that sleeps between calls
comes back to cold caches, we think. So latency at 70% of capacity is that of a machine with no idle core, since the CPU for each call falls only as
batches grow. We take that for the main reason why the wake target at peak is missed.

## Against the baseline again

The first comparison ran each build on its own machine. This one alternates `baseline` (`a96de09`) and `35726f3` on one, each with its own
load tool: 5,000 services on five nodes, at 20,000 calls a second for 10 s, with 10 changes a second. Every promise held in every run.
Rows are in the order run, and times are p50 / p99 in milliseconds.

| Build | Success | Wake | Warm | Keyed | Load tool's lateness | Calls per core | CPU held back by the host |
|---|---|---|---|---|---|---|---|
| `baseline` | 100% | 5.9 / 75 | 2.5 / 57 | 42 / 115 | 0.12 / 9.4 | 1,102 | 61 s in 68 s |
| `35726f3` | 100% | 2.9 / 96 | 1.4 / 79 | 8.2 / 94 | 0.10 / 33 | 1,257 | 67 s in 379 s |
| `baseline` | 100% | 4.0 / 41 | 1.7 / 30 | 28 / 62 | 0.09 / 1.4 | 1,138 | 1 s in 57 s |
| `35726f3` | 100% | 2.6 / 45 | 1.2 / 58 | 7.1 / 51 | 0.09 / 24 | 1,336 | 3 s in 142 s |
| `baseline` | 100% | 8.8 / 77 | 4.3 / 64 | 61 / 127 | 0.20 / 6.6 | 1,115 | 76 s in 65 s |
| `35726f3` | 99.934% | 57 / 403 | 42 / 377 | 54 / 384 | 14 / 332 | 1,165 | 161 s in 237 s |

The last column is summed over 32 cores. For `35726f3` it also covers the scenarios that followed each replay, so it does not say
how much fell on the replay.

- **Calls per core rose by 13%** between the middle runs, and the ranges do not overlap.
- **Medians fell in two runs of three**, to about a quarter for keyed calls. The third run's wakes and warm calls were far worse than any
  of the baseline's.
- **The tail is no better.** The p99 of wakes and of warm calls is higher in every pair, also in the one where the host held back
  almost nothing. So the large gain in the tail in the first section is not borne out at this size.
- The load tool is later beside the new build in every pair, and that counts as overhead. We did not find out whether the nodes keep
  it from the CPU or the tool itself changed for the worse.

## The fourth round

One run of `35726f3`, whose heap has no huge pages, on another machine than the third round's.

| | `d09232e` | `35726f3` |
|---|---|---|
| Storm in 1 s: wakes, and warm calls, that succeed | 61.4%, 99.9% | 59.1%, 99.5% |
| Storm in 2 s: p99 of wakes, and of warm calls | 47, 13.6 ms | 40, 12.2 ms |
| Modest tenants' p99 beside spinners, hogs, flood, crawler | 3.1, 18.0, 18.6, 2.9 ms | 2.9, 12.0, 14.7, 2.9 ms |
| Their success beside all | 93.7% | 95.9% |

We had blamed huge pages for some of the tail. The storm did not move without them, and the other differences are too small for one run
to show. The storm from schedules was not measured, because its set-up failed.

## Three times the rate is not three times the size

We let 50,000 services in a third of a second stand in for 150,000 in a second, and no answer was late. Once templates made
the real size cheap to set up, 41% of its calls got `deadline_exceeded`, with a queue of 1,022 ms at p99 in `Server-Timing`.
The short storm was over before any backlog could reach a deadline.

We guessed a hidden queue. It was in the metrics all along, and scraping them during the storm showed it: `core_completions` stood at its
bound, and behind it `store_reads` waited 895 ms. The disk was idle. A turn of the core took up to 1,280 new calls and 1,024 forwarded ones,
each of which began a read, but ended only 256 reads. Three things then fed on that:

- A read outlived its call, and still had to be done.
- Calls that waited for reads counted as taken cells, so entries spilled them to replicas that were no better off.
- An entry asked other replicas for the `timeout` of each slow call, and they read its route too. In the simulator, that alone wasted
  6% to 11% of the reads.

Now a turn ends all reads that are done, new calls yield to a backlog, reads that are behind are refused, and a holder counts the time
that a dispatch spent on its way. One run each, on 24 cores beside builds, with one service in 1,000 having its own code:

| | Success | Refused | `deadline_exceeded` | Longest wait |
|---|---|---|---|---|
| Before | 38,883 | 96,318 | 14,799 | 1,042 ms |
| After | 37,736 | 112,264 | 0 | 450 ms |

In the simulator's `wake-storm`, refusals take 3 ms at p99 while reads are behind, and 508 ms without the rule.

Refusing early has a price in a short storm. Of 50,000 wakes in a third of a second, 30% now succeed where 60% did, we think because they no longer wait for
the disk to work through them. The warm calls beside them fell from 96% to 80%, and the worst second of a trivial flood from 56% to 41% of a capacity that is
a third higher. Those are single runs on two machines, with other changes between them. The flood was [later run side by side](admission.md#overload-and-noise-against-020).

## Why a storm refused warm calls

We suspected the rule for reads, but a cached route never meets it. Counting the causes showed three lines in which tenants take turns. A storm has 1,000 tenants, each of which
sends fewer calls than a warm one, so a fair turn comes too late for all.

| Line | Change | Warm calls that succeed beside 3 times the rate, before | After |
|---|---|---|---|
| For a host's CPU | In a storm, a call with loaded code has a head start | 53%, 79% | 99.2%, 99.7% |
| For the core | Services that lately ran warm have turns of their own | 30% and 40%; 39% and 48% with the first change | 62%, 64% |
| For a cell | None. It now refuses most of the rest. | | |

The first row is 12,000 services on eight *shared* cores. The second is the full 50,000 on ten, from templates, which is three times too much for them. There, 5,300 to 8,900 wakes
succeeded before, and 5,400 to 5,600 after. At full size, the rule for reads was the largest cause of refused wakes. It is unchanged.
