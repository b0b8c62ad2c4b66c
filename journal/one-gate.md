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

## What is left

- **Refusals' p99 is over 50 ms.** A burst may wait 100 ms, and the calls that a flood's start leaves over are about 1% of five seconds' refusals. Hosts also go on letting a few calls wait that long,
  as a service's line can be long while its tenant's median is short. A host could refuse by the expected wait. That was not built, since a machine that loses its core would then refuse for no need.
- **Windows can leave capacity unused.** The simulated `overload` left 14 to 16% in 3 seeds of 20, where 10% is its limit and none failed without the door. A node that asks to be spared idles, as no other fills up.
  And a quarter was too deep a cut for calls that mostly sleep. So the target went from 10 ms to 20, a cut follows the queue's part of a call's time, and an idle node keeps its own calls.
  One seed in 34 still leaves 12%. These three changes were not measured on real nodes.
- **The rate of forwarded calls is a second controller.** A window for each tenant does nothing among 40,000 tenants, and one for all cannot tell sleeping guests from a queue.
- **The holder's test of a ledger, and the order of warm calls, stay.** The first is a source of the refusals that start a window. The second is for storms, in which no service is called twice.
- **Stalls.** Three nodes on four cores, of which one was stopped for 200 ms about once a second, in two runs of 10 s. At 9,000 trivial calls a second none was refused, before or after.
  At 1,300 calls of 1 ms, hosts refused 0 and 10, against 54 and 0 before. We did not find out why.

## Wrong guesses

- **That the least wait shows a queue,** as in CoDel. Each service has its own line at each host, so some calls are always prompt. Slow refusals did not fall at all.
- **That the slow refusals came from the window.** A host charged a preempted call of 20 µs up to 500 µs of earlier work. Its service then waited until 63 others had used as much.
- **That a spare call thread could have its own door.** It knew nothing of the flood that woke it, and took its sleep for a stall. It now shares a main thread's. We could not tell the gain from noise.
