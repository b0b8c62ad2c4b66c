# What the features of 0.6.0 cost a plain call

## The problem

New features may cost a plain warm call 3% in all. On a quiet machine, `torpor-bench versus examples/hello/hello.wasm --cores 2 --clients 32`
gave 57, 50 and 52 µs of CPU a call for 0.5.0, and 69, 61 and 64 µs for c9baea5f. That is 12 µs, or 22%.

**We could not find those 12 µs.** On a busy 32-core AMD EPYC VM, a call costs about 1 µs more, or 3%.
That first run had shared its machine with two other benchmarks. Alone on a quiet one, with a copy of 0.5.0 as a control, 18 rounds in turn show no difference:

| Build | µs a call: median (range) | Calls a second: median (range) |
|---|---|---|
| 0.5.0 | 54.3 (45.6 to 88.1) | 28,536 (17,482 to 33,256) |
| Its copy | 56.2 (47.8 to 94.2) | 28,099 (16,842 to 32,111) |
| 337db811 | 54.2 (48.1 to 94.1) | 28,028 (16,044 to 30,973) |

That rules out 22%, and cannot resolve 3%. The paired runs below can. They compare release builds of 0.5.0 and e71bf985, which is one test after c9baea5f.

## Taking turns cannot show a difference of this size

The same work takes 32 to 115 µs on this VM, from one run to the next. The VM has no counters of instructions. So a copy of 0.5.0, the *twin*, was the control.

| Method | Rounds | 0.5.0, µs | Twin | e71bf985 |
|---|---|---|---|---|
| `versus`, in turn | 10 | 43.2 | | -11% |
| `versus`, in turn, some minutes later | 8 | 73.2 | +9% | +11% |
| `h2load`, in turn, a second each | 20 | 71.3 | -3% ± 10 | +9% ± 15 |
| **Paired**, 64 clients | 20 | 40.0 | -0.7% ± 0.7 | **+3.1% ± 1.4** |
| Paired, 64 clients, earlier | 8 | 59.1 | | +2.9% ± 2.6 |
| Paired, one client | 5 | 199 | | +3.6% ± 2.6 |
| Paired, 6,400 calls a second | 5 | 78.2 | | +0.9% ± 6.5 |

Each ± is two standard errors. In the first three rounds of the second row, the twin lost to its own original each time, by 11, 4 and 22 µs.

In a paired run, all nodes take calls at once, each from its own `h2load --h1`. All front processes are pinned to one core, and all cell hosts to another.
So whatever slows a core slows all alike. CPU time is from each thread's `schedstat`.

Pairing has two blind spots. It fixes where threads run, and the nodes share caches and keep each other's cores awake.
An effect of placement, or of waking idle cores, could therefore show on a quiet machine and not here.

## Where the 1 µs goes

In the 20 paired rounds, the call thread took 4.9% ± 1.7 more, and the cell hosts 1.2% ± 0.9 less. The call thread limits the rate, so expect about 5% fewer calls a second at the peak.

A further paired run of 30 s, under `perf record -e cpu-clock`, in µs a call:

| Thread | 0.5.0 | e71bf985 |
|---|---|---|
| Call thread, user | 14.2 | 14.9 |
| Call thread, kernel | 12.4 | 12.5 |
| Core's thread | 0.15 | 0.22 |
| Cell hosts, user | 12.8 | 13.3 |
| Cell hosts, kernel | 2.1 | 1.4 |
| Threads for logs and records | | under 0.05 each |
| All | 41.7 | 42.4 |

Both make 3.33 system calls for each call, of which three are `recvfrom`, `sendto` and a host's `getrusage`. Both have 0.013 page faults.

The front process's 1 µs, by the crate of each sample. The compiler inlines the two builds differently, so single symbols mislead, and the last column is partly by reading.

| Place | µs | Share | What is new there |
|---|---|---|---|
| `http` and `torpor_http` | 0.18 | 18% | Lookups of headers, as in `held::handshake`, and of the extension `Handover` |
| `torpor_core` | 0.20 | 20% | Deadlines (`Deadline::less`, 0.04), and the checks for jobs, images and files in `pin` and `start` |
| Rust's `core` and Tokio | 0.18 | 18% | Mostly the `select!` of a connection, which now also watches for a takeover and a move |
| `indexmap` | 0.12 | 12% | CPU accounting: `cpu::charge` has three lookups, about 0.04 |
| `torpor_model` | 0.12 | 12% | `Headers::get` for the marks of sockets and jobs, 0.05 |
| `torpor_server` | 0.08 | 8% | `Lent`, `Lines::may_join` |
| Kernel and the rest | 0.12 | 12% | |

In a cell host, kept images add about 0.15 µs (`Shelf::lend`, `Loan::give_back`, `Slot::clear`), and replace about as much (`Memory::drop`, `new_memory`).
Most of the hosts' gain in the kernel is in wakeups.

## Wrong guesses

| Guess | Finding |
|---|---|
| Work of a node's start falls into the two measured seconds | The compiler ends before the warm-up does, and no other thread takes over 40 ms in a run. |
| Logs and records on disk | Their threads hardly run. |
| Kept images fault or remap | No more faults, and no more system calls |
| `awake_until` sends a hot component to the spare host | In `versus`, the spare host had 7 to 10% of the hosts' CPU, and 11 to 27% in 0.5.0. |

## Options

Nothing was changed or built. Each gain below is the most that the profile allows, and none is measured.

| Change | At most | Against it |
|---|---|---|
| Poll a connection's timers only once they are woken | 0.15 µs | Connections move between threads, so the waker needs care. |
| Read a request's known headers in one pass | 0.2 µs | A scan grows with a browser's many headers. Measure it with those. |
| Scan a response's names once for both kinds of cookie | 0.03 µs | |
| Let the meter's lookup serve `cpu::charge` too | 0.04 µs | They are flushed at different times. |

Together they could bring the call thread from 5% to about 3.5%. Each alone is below what 20 paired rounds can resolve, so compare profiles, or take a hundred rounds.

## The release

With `h2` and the nearest second clock, at `d3b0bae6`, [the quiet machine](release-figures.md) showed 7% more CPU on two cores and 8% to 14% on eight. So the target is missed.

One paired profile of 40 s on an overloaded machine gave 130.5 µs for 0.5.0 and 133.9 for that build, or 2.6% more. The call thread took 4.9% more and the cell hosts 3.4% less, as above.
No function stands out: apart from those that were inlined differently, the largest rise is 0.6 µs, in lookups of an `IndexMap`. So the rest of the quiet machine's difference lies in pairing's blind spots, and is not traced.
