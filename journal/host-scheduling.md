# Sharing a cell host

## The problem

A host has one CPU, and far more cells than it can keep busy. It used to start every call at once, and knew nothing of
tenants. A flood therefore delayed everybody, and busy calls could share the CPU until all missed their deadlines.
The node cannot see this: a cell that sleeps and a cell that spins look the same to it.

Figures come from `cargo run --release -p torpor-cell --example traffic`, one 8 s run each, with one real host. Arrivals
are Poisson, at a rate that moves every 50 ms between 40% and 160% of its mean. Calls may wait 100 ms and have 1 s.
The 32-core virtual machine was **shared with builds** (load average 30 to 80). Even at `nice -19`, the same loop cost
31 to 72 ms in different runs, and an idle host's p99 was 5 ms. So compare latencies and failures, not throughputs.

## Turns

The host polls its calls itself, and a turn is one poll: a slice of a guest, a piece of a load, or a wake from sleep.
`crates/turns` picks the tenant that has used least CPU, and then likewise its service. Its decisions and the memory
accounts together cost 0.6 µs for an uncontended call, and 0.85 µs among 500 tenants.

| A tenant with 200 quick calls a second, beside | p50 | p99 | Refused by the host |
|---|---|---|---|
| Nothing | 0.5 ms | 5.3 ms | 0 |
| Four tenants' spinners | 1.0 ms | 7.3 ms | 0 |
| A flood of 15,000 a second | 1.0 ms | 7.4 ms | 0 |
| 4,000 sleepers a second | 0.6 ms | 7.3 ms | 0 |
| A crawl of 3,000 cold services a second | 1.7 ms | 6.8 ms | 0 |
| All four kinds | 0.9 ms | 8.2 ms | 0 |

Until it is seen to stand, a flood's queue can fill all 1,024 cells. That cost the modest tenant up to 12 of 1,556 calls
here, where nothing shares out cells. In a node, the core does.

Two guesses were wrong:

- We first let newcomers join just behind a clock that advanced by each turn's cost over the number of ready tenants. It
  drifted ahead of the busy tenants, and in a modelled run most modest calls waited more than a slice. Now a floor trails
  the busy tenants, and only newcomers' own turns push it further.
- A call that had paused, as for a disk read, queued again behind all its tenant's new services. Beside a crawl, p99 was
  247 ms for successes and 153 ms for refusals. With a 2 ms head start for short calls that have begun, it was 49 and 58 ms.

## Admission

All three policies are in commit `5dacf1c`. Times are p50 / p99 in milliseconds, at three to five times capacity.

| Policy | 0.2 ms calls: done | Refused | 5 ms calls: done | Refused | Bursts of 200 refused |
|---|---|---|---|---|---|
| First come, until `turn_by` | 100 / 106 | 101 / 108 | 142 / 189 | 102 / 109 | 0 of 1,552 |
| Refuse on arrival by predicted wait | 82 / 101 | 0.8 / 101 | 100 / 191 | 2 / 103 | 0, but 5 calls beside them |
| 10 ms once a call has waited in vain (chosen) | 11 / 29 | 11 / 50 | 61 / 132 | 13 / 88 | 0 |

The first also ran out of cells for a third of the short calls. Prediction refuses most calls at once, but keeps the queue
nearly full, so successes are slow and each wrong guess costs the whole wait. The chosen policy is the same as the first until
a call expires, so it absorbs every burst that can be absorbed. Its p99 includes the 150 ms in which a flood might still
be a burst.

Overload is judged for each tenant, so that one's flood does not shorten another's patience. The price is that tenants near
their share go in and out of it. With a flood spread over 50 tenants, refusals took 12 / 101 ms.

## Not starting too much

A call is hungry once it has used 2 ms. A service may have eight, so quick calls pass a few spinners. That alone fails with many
services or tenants, so the host also guesses a call's cost from recent ones: its service's, or else those of its tenant's
unknown services, or else those of unknown tenants. It starts the call if that cost, times the slowdown from hungry
rivals, fits into a third of the time left. Services known to be quick skip this test.

| Overload | Done | Started, but missed the deadline |
|---|---|---|
| 5 ms calls: one service; 500 services | 1,280; 1,930 | 0; 0 |
| 50 ms calls: one service; 500 services | 156; 111 | 0; 0 |
| 50 ms calls: 10 tenants; 500 tenants | 128; 115 | 6; 60 |
| 5, 25 and 50 ms together, four services each | 780 | 1 |

The host was on the CPU for at least 95% of each run. A host has no guess until some call has ended, so it starts the first call
of every new tenant, which probably explains the 60. On a modelled CPU, goodput over 20 s at three times capacity stays above 90%
for calls of 0.1 to 50 ms, from one to 5,000 tenants or services (`crates/turns/tests`).

A tenant that a host has never served is judged by other strangers. If they are hungry, and about ten tenants are busy, its
call with a 1 s deadline can be refused although it is quick.

## Memory

Reserving limits would need 3.7 TiB for 30,000 default calls, so memory is counted as it grows. Anybody may fill seven eighths
of the budget. We considered only making each tenant leave a multiple of its holding free, but a row of hogs shrinks what is left
geometrically. So tenants within an equal share may use the last eighth, and the largest call of the largest tenant is
evicted to refill it. A single request for more than is free is still denied.

The count is of sizes, not of touched pages, so a small Rust guest counts about 1 MiB. Stacks, WASI resources and pages kept
resident in idle cells are outside it, each with a cap of its own.

## Beside memory hogs

On a cluster, up to 2% of modest tenants' calls failed beside guests that each filled 128 MiB. We suspected the memory budget, and were
wrong: the calls were refused after waiting 100 ms for a turn. `strace` showed single `madvise` calls of 10 to 69 ms, as a hog's pages went
back to the kernel. That cannot be sliced, and hogs that start together end together. An instance over 16 MiB that has lived for 4 ms is now
freed on another thread. Up to 16 wait there, outside the budget. No modest call has failed beside hogs since, in five runs.

## Ticks

A thread used to advance the epoch. It had to win a core from the guest that it was to stop, and had to be woken for most calls on a quiet
host. A timer's signal does it now. A tick every 500 µs took 5% of a host that was full of short calls, so ticks come every 2 ms until some
step has run for 400 µs. A host [cancels its tick](sparse-calls.md#what-we-tried) before it sleeps.

## The kernel's slices

With every core busy, each hop of a call waits for another thread's slice of about 3 ms. Since Linux 6.12 a thread can ask for shorter
ones. One node on eight cores of a shared machine, one run each, as the modest tenants' p99 in milliseconds (and that of `queue`):

| Front, hosts | Spinners | Hogs | Flood |
|---|---|---|---|
| The default | 3.9 | 22.4 (17.4) | 29.9 (14.7) |
| 0.2 ms, 0.5 ms | 9.6 | 13.6 (7.7) | 19.2 (6.7), and 7 of 5,000 refused |
| 0.1 ms, 1.5 ms and nice 3 | 7.1 | 10.4 (7.0) | 20.5 (5.5) |

We chose 0.15 and 0.6 ms, and no niceness, so that refusing never outranks answering. The spinners' column got worse here and better on an
idle machine (4.6 to 3.1 ms, with other changes), so it is probably noise.

## Cold calls

A call that has begun stands 2 ms further forward. In a storm some load has always just ended, so warm calls would keep being
overtaken. That is reasoning, and was not measured alone. [In a storm](wake-tails.md#a-wake-stood-in-line-three-times), a cold call has its head start only within its tenant, and a host has 8 loads under way, not 32.
