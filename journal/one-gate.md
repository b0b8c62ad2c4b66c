# The door: windows that follow the calls' waits

## The problem

The [windows](admission.md#refusing-at-the-edge) at the edge were not simulated, and [rates](door.md) in their place served fewer calls. They also learned of an overload only from refusals.
So they grew until calls had waited 100 ms in vain, and 2% of all refusals were that slow.

## The choice

The window stays the controller, and moves into the core with no I/O (`gate/door.rs`). Call threads and the simulator ask it alike. It has two more estimators.

| Estimator | Says | Then |
|---|---|---|
| `waits.rs` | Most of a tenant's calls wait 20 ms longer than its quickest | Each answer takes up to a quarter of a place |
| `surge.rs` | Calls queue, come twice as fast as answers, and 50 ms of work has piled up | Windows start, without waiting for refusals |

One node on two cores of a busy machine, offered 90,000 trivial calls a second. Its speed varied by two times, so one process changed the setting each second, six or seven times over.

| Queue target | Pause of a refusing thread | Served a second: mean, and worst | Refusals over 50 ms |
|---|---|---|---|
| None | 1 ms | 20,200; 14,400 | 1.6% |
| 10 ms | None | 18,000; 12,400 | 0.6% |
| 10 ms | 1 ms | 21,900; 18,700 | 1.3% |
| 10 ms | 2 ms | 23,200; 20,400 | 1.5% |
| 10 ms | 4 ms | 25,900; 21,200 | 1.1% |
| None, with true charges | 3 ms | 27,500; 20,600 | 2.3% |
| **10 ms, with true charges** | **3 ms** | 31,000; 23,200 | 0.4% |
| 20 ms, with true charges | 3 ms | 30,100; 25,100 | 0.9% |

The last three rows are from a later run. A thread pauses for over 1 ms only beyond 20,000 refusals a second, since others' calls wait too.
With calls of 1 ms, the surge cut the hosts' refusals in a flood's first second from 603 and 644 to 382 and 339. With trivial calls its gain was within the noise.

A flood of keys queues for its commits, after its guests have run. So a wait is all of a call's time but its guest's. In four pairs of runs of 4 s, at 54,000 a second:

| A wait is | Thousands served | Refusals' p99, ms |
|---|---|---|
| The time before the guest | 41, 48, 35, 39 | 110, 187, 101, 88 |
| **All but the guest's time** | 53, 43, 42, 42 | 60, 108, 56, 178 |

`torpor-bench scenario overload --nodes 1 --times 3` on a busy machine, one run each, before that last change. The builds differ in much else. No answer was late.

| Guest | `7ef889eb`: capacity, worst second, refusals' p99, normal after | With this door |
|---|---|---|
| 1 ms | 1,520; 94%; 93 ms; 2.75 s | 1,629; 86%; 91 ms; 0.75 s |
| Trivial | 26,475; 55%; 144 ms; 3.75 s | 36,336; 55%; 103 ms; 1.25 s |
| 1 ms, keyed | 1,116; 78%; 105 ms; 0.25 s | 1,165; 96%; 103 ms; 0.5 s |
| Trivial, keyed | 13,301; 54%; 385 ms; 0.5 s | 18,889; 47%; 135 ms; 4 s |

## Capacity that windows left unused

The simulated `overload` left 11 to 18% unused in at least 5 seeds of 100. The windows were not the cause. A node spilled by a share that was ticks old, while its own host was nearly idle.
The holder that got those calls refused some, and each refusal cut a window.

| A node keeps its own calls | `overload` | `spill` |
|---|---|---|
| While it has no call at all | At least 5 of 100 seeds fail | 2 of 40 |
| While its latest calls did not wait | 1 of 100, for a slow refusal | 3 of 20. A wait is known too late. |
| **While its busy cells promise a wait of 5 ms at most** | 0 of 40 | 0 of 25 |

The last two rows ran with the [window for forwarded calls](forwarding-window.md). In the last, a slow holder that is late again is also avoided for longer, which is aimed at the first row's failures of `spill`.

## Two rules that went

Three alternating runs each on a busy machine. The runs differ by more than the builds do.

| `scenario storm`, one node on two cores | Warm calls that succeed beside 30,000 wakes a second, % | Beside three times that |
|---|---|---|
| Lines of their own, with a table of warm services | 89, 90, 62 | 25, 21, 15 |
| The fair queue, where a wake costs 64 calls | 95, 98, 68 | 31, 28, 31 |
| **The fair queue, and no table** | 97, 83, 79 | 24, 24, 27 |

The table [had gained more](storms.md#why-a-storm-refused-warm-calls) on ten cores. That was not measured again.

| 27,000 calls with keys a second, three nodes on three cores | Thousands served in the worst second | Refusals' p99, ms | Normal after, s |
|---|---|---|---|
| Each holder counts its waiting claims | 9.1, 11.1, 9.2 | 109, 133, 65 | 4, 0.25, 0.25 |
| **Only the ledger's leader does** | 9.7, 10.5, 10.3 | 130, 140, 106 | 1.75, 4, 1.25 |

No answer was late. Refusals and recovery may have become slower, which three runs cannot show.

## What is left

- **Refusals' p99 is over 50 ms.** A burst may wait 100 ms, and the calls that a flood's start leaves over are about 1% of five seconds' refusals. Hosts also go on letting a few calls wait that long,
  as a service's line can be long while its tenant's median is short. A host could refuse by the expected wait. That was not built, since a machine that loses its core would then refuse for no need.
- **Stalls.** Three nodes on four cores, of which one was stopped for 200 ms about once a second, in two runs of 10 s. At 9,000 trivial calls a second none was refused, before or after.
  At 1,300 calls of 1 ms, hosts refused 0 and 10, against 54 and 0 before. We did not find out why.

## Wrong guesses

- **That the least wait shows a queue,** as in CoDel. Each service has its own line at each host, so some calls are always prompt. Slow refusals did not fall at all.
- **That the slow refusals came from the window.** A host charged a preempted call of 20 µs up to 500 µs of earlier work. Its service then waited until 63 others had used as much.
- **That a spare call thread could have its own door.** It knew nothing of the flood that woke it, and took its sleep for a stall. It now shares a main thread's. We could not tell the gain from noise.
