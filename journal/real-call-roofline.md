# What is left of a real app's call

## The problem

With [kept images](kept-images.md) and the [faster engine](faster-javascript.md), the [waking load](app-loads.md) made 2.9 times the calls of 0.5.0. The targets are 3 times, 5 times workerd, and 70% of the hot capacity.

All figures here are from `torpor-bench apps` with 4,000 services, on one or two cores of a machine with a load average of 60 to 190.

## Where the time goes

One profile of a release build, a minute into the waking load on two cores. About one call in eight loaded code.

| Part | % of the node's CPU | Could go |
|---|---|---|
| Guests' own code | 48 | Only with a faster engine |
| The front, with cold caches and two wakeups a call | 11 | Little |
| Wasmtime, WASI and the host's loop. No function has 0.4%. | 10 | Little |
| Making and freeing files, as the cache was still filling | 8 | It ends by itself |
| Ticks, switches and `mprotect` | 7 | Most |
| Reading and expanding images | 6 | With more room |
| Copies: mostly putting back the pages that a call wrote | 5 | Little |
| Reading the page map | 2 | |

## What we changed

Two nodes shared one core, and their load tools were stopped in turn, for 0.25 s each. Each figure is the CPU of a call over ten such turns.

| Change | Load | Against the build before, by round |
|---|---|---|
| Slices of 2 ms in place of 0.5 | `hot` | -4%, -7%, -6%, -9%, +2% |
| The same with 1 ms, not taken | `hot` | -1%, -6%, +1%, -7%, -11% |
| Slices of 2 ms until a call has used 10 ms, and the pool's idle memory lent to images | `waking` | -8%, -14%, -13%, -7%, -14%, -18%, -22%, -3% |

The lending was not timed alone. It gives a host at 4 GiB about 45% more room, which in a model cuts the calls that load from 21% to 16%.

**The price of longer slices.** A quick call can wait 2 ms behind an ordinary one, where it waited 0.5. Beside a call that had used 10 ms, slices were short as before.
In `scenario noisy`, modest tenants kept all their calls beside `spinners`, with a p99 of 22 ms against 26 beside nobody. `all` showed nothing: on five shared cores the sender itself was a second late, for both builds.

The waits add up over tenants whose calls stay under 10 ms, which no noise of that scenario has. With eight tenants that keep one core busy, a quick call had these times in ms, in two alternating runs of 300 calls on a busy machine:

| Beside calls of | p50 | p99 | 0.5.0's p50 | 0.5.0's p99 |
|---|---|---|---|---|
| None | 1.9; 2.0 | 12.7; 7.9 | 2.0; 1.8 | 5.7; 5.4 |
| 9 ms | 2.3; 2.4 | **16.6; 15.6** | 1.9; 1.5 | **4.3; 5.1** |
| 50 ms | 1.9; 2.1 | 3.9; 4.8 | 1.6; 1.3 | 2.9; 2.4 |

`scenario noisy --services 2000 --noises nobody,spinners,hogs,flood` lost no modest call in either build. Beside `spinners`, the p99 of plain calls was 9.4 ms against 0.5.0's 9.1. That of keyed calls was 23 against 9, and the tool marked that row as missed. Each build ran once.

### Short slices from 2 ms on

The row of 9 ms broke the main job's "whatever other tenants do". We infer that the quick caller, which sent without a pause, was near its fair share.
Such a tenant can wait for one slice of each rival: 8 × 2 ms, against 8 × 0.5. So slices are now short after each turn of a call that has used 2 ms, which the scheduler already calls CPU-bound.
Ending a slice for each new call would not shorten that round, and a full host always has a new call waiting.

A machine with a load average of 100 gave p99s of 2 to 30 ms for one build. So these are the real scheduler and a model of the ticks, with eight busy tenants and 100 quick calls a second. Each cell is their p50 and p99 in ms, and the ticks in a second.

| Beside calls of | 0.5.0 | Short from 10 ms | Short from 2 ms |
|---|---|---|---|
| 1.15 ms on average, as in `hot` | 0.5; 1.0; 2,000 | 0.8; 2.8; 504 | 0.7; 2.8; 774 |
| 2.2 ms on average, as in `waking` | 0.4; 0.8; 2,000 | 0.8; 2.2; 538 | 0.5; 2.1; 1,349 |
| 9 ms | 0.4; 0.7; 2,000 | 1.1; 2.2; 500 | 0.5; 1.6; 1,904 |

So it keeps 82% of the saved ticks in the first load and 45% in the second. The model never gave 16 ms: a caller above its share had a p99 of 9 to 10 ms with all three rules.

We then timed the three builds on six quieter machines, with one cell host, eight busy tenants and 300 quick calls for each figure. Each cell has the medians of the six p50s and p99s, and the worst p99, in ms.

| Beside calls of | The quick calls | 0.5.0 | Short from 10 ms | Short from 2 ms |
|---|---|---|---|---|
| 9 ms | Without a pause | 0.9; 2.3; 6.2 | 1.9; 5.4; 10 | 1.0; 4.5; 8.2 |
| | 5 ms apart | 1.3; 2.8; 8.5 | 2.5; 6.4; 8.3 | 1.5; 4.8; 8.4 |
| 1.5 ms | Without a pause | 1.4; 3.7; 8.8 | 2.2; 6.0; 11 | 2.2; 6.3; 18 |
| | 5 ms apart | 1.6; 5.8; 9.4 | 2.6; 6.7; 10 | 2.5; 7.4; 13 |

So beside calls of 9 ms the median is back, and the p99 is under 5 ms. But it stays about 2 ms above that of 0.5.0 in every row, as a quick call can still wait behind a first slice of 2 ms.
The 16 ms did not show again with the long slices, so much of it may have been that busy machine.

## What failed

| Idea | Result |
|---|---|
| Both nodes at once on two cores | Three copies of one build differed by 57%. |
| Stricter admission, as making files looked like churn | In a model the cache stops changing after its first minute, whatever the rule. |
| Putting pages back just before the next call, which then finds them in the caches | 1% ± 1.2 in 16 rounds. An idle slot would keep the last call's bytes, so it is not worth that. |
| Sending a rare service to an idle host once its own has three calls | Not built. A model of eight hosts gains no capacity. At 70% its wake p99 falls from 18 to 14 ms, and 3 more calls in 100 load. |

## The roofline

**Five times workerd is out of reach.** In one run on the JavaScript services, workerd made 1,271 calls a second a core, and Torpor 339 before these changes. All 1,540 isolates fitted, in 6.6 GiB against our 2.8.
Five times is 0.16 ms a call. Our guests alone took 1.5 ms, so a host and a front that cost nothing would reach half of workerd. It keeps its heaps and has a JIT, and we have neither.

workerd pays 27 to 30 ms for a call whose isolate does not fit. At 2.2 ms a call we draw level once 5% of its calls miss, and reach five times at 37%.
By Zipf's law those need about 1.5 and 40 times as many active services as fit [calculated], and our own misses would rise too.

**70% of the hot capacity** allows 0.5 ms beyond a hot call's 1.15. Loads take about 0.2 ms, and the rest is caches: a guest that is seldom called finds its heap and its page tables in none.

**A small Rust guest** took 45 µs on two busy cores, where `wasmtime serve` took 66 with fresh instances and 27 with reused ones. A third is the kernel's, and the largest function of ours has under 1%.

## Not built

Wasmtime's loading in a storm, and paging in large components' data. [Cold functions](cold-functions.md#large-components) has the figures and the obstacles of both.
