# A benchmark for calls of real apps

## The problem

The published figure for a mix of apps, 8 ms of CPU a call, came from a window of 3 s that began cold. A profile of the same run 25 s later had 3.8 ms.
It had 2,000 services on 28 cores, all of them active, and workerd was only measured one app at a time. Work on the speed of these calls needs a figure that holds still, for a node as full as a real one.

[The manual](../docs/app-loads.md) says what the loads do. The figures here are from a tenth of the size: 2,000 services, release 0.5.0 and one core, on a machine with a load average of 50 to 120. They explain choices, and are no baseline.

## When a run is steady

| Windows of 5 s | Calls a second |
|---|---|
| `waking`, after one call to each active service | 138, 163, 187, 192, 220, 180, 183, 190, 186, 191, 196, 247, 219, 205, 208 |
| `waking` on workerd | 684, 1,030, 803, 720, 814, 891, 1,068, 1,142, 1,047, 877, 1,068, 883, 982, 1,026, 938, 797, 978 |

The first window was a third too low, even after those first calls. A fixed time would be too short for one build or wasteful for the next, as a new cache has new time constants.
Comparing neighbouring windows passes a slow drift. So the last quarter of the run is compared with the one before, and memory must hold still too, since a cache that is filling shows there first.

A noisy machine can pass by chance. One run of `settled` went between 99 and 193 calls a second and was called steady, with its core 62% busy. `hot` passed on two single windows.
So `hot` got eight windows in place of four, every window is printed, and the last line remarks on cores that were not busy.

A host drops code four to five minutes after its last call. No run is that long. In `waking` the cache is full long before, and in `settled` every service has a call more often.

## Traffic and size

Calls follow Zipf's law with an exponent of 1, as in all our traces. We expected nearly every call of `waking` to be a wake, as it is with even traffic (94%). It was 55%, and 33% for JavaScript alone. In `settled` it was still 23%.
We kept the exponent: even traffic would reward a cheaper wake, but no cache that admits by use.

Eight cores give 2,500 services for each core. With all the cores of a large machine, every cache would be three times as large for the same services.

`hot` has one service of each app. A single service would compare one app with a mix of eight.

## What counts as a wake

The calls with `wake` in `Server-Timing` would be a different set for each build, and workerd has no such header. So wakes are first calls to 1,000 services that have had none, the same for each server.

At first a refused call was endless, as in a replay. Then both loads had a p99 of infinity, as 6% of the calls were refused on that machine. That would hide any gain up to the last percent.
A refused call is now sent again and timed to its answer, and the share of refusals stands beside the p99. The callers that find the capacity also repeat a call. If they drew a new one, a node that refuses wakes would get an easier mix.
With a fixed pause of 20 ms, one run beside a build had half of its calls refused and a p99 of 10 s. The repeats may have kept that overload going, so the pause now doubles.

## Setting up

| Option | Disk at full size | |
|---|---|---|
| Every service is a real app | 43 GiB [calculated] | 40% of it is never read |
| **A small component for each service that gets no call** | 26 GiB: 2.6 at a tenth, with 227 s of CPU | The catalog and the index keep their size |
| Copies share a digest, or a base that holds their app | Little | The node would load once what real services each bring, and that is the cost to be measured |

The node deploys on all cores, and is then restarted on eight. One kept folder serves all loads, as the active services of a smaller load are the busiest of a larger one.

## workerd in the same memory

Its loader never frees an isolate with a name: 100 took 450 MB for the Hono API, and 220 MB for the Preact page. An isolate with no name is freed at once: 400 calls left the process at 74 MB, and took 27 to 30 ms each.

Restarting a process at its limit would also drop its busiest isolates, which is unfair. So the busiest services get names until the memory is nearly full. A real cache could do little better with this traffic.
Filled to 2.4 GiB, with 675 of 770 services, a process grew to 3.2 GiB under load. So the mark is 70% of 4 GiB.

We expected workerd to spend its time making isolates. At this density nearly all of them fit. It answered 943 calls a second, and Torpor 270, in 3.2 and 0.6 GiB.
So workerd only falls behind with more services for each core, or with flatter traffic. `--cores 2` gives the first.

## The guests' share

A node's own count of a call's CPU includes the loading of its code, and `run` in `Server-Timing` is wall time. `/proc` tells the front from the hosts, but no more. So `--perf` samples addresses.

| | Guests | Hosts' other work | Front |
|---|---|---|---|
| `waking` | 28% | 65% | 7% |
| `settled` | 35% | 56% | 9% |
| `hot` | 62% | 24% | 14% |

It takes any code with no file on disk for a guest's. If hosts come to map native code from their packs, `apps/profile.rs` must learn that.
