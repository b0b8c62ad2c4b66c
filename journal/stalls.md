# A stall is no overload

## The problem

At a third of the target's rate, real two-core machines refused 4 or 5 calls in 10,000. Such machines stall often, and five places took a stall for an overload:

| Place | What it did |
|---|---|
| Dating unread calls | After a stall of over 50 ms, it refused every call with a deadline of 1 s that shared a connection |
| A call thread's line | Counted the stall toward its 100 ms |
| The line for cells | The same, and it *stood* after 25 ms in which no host had run |
| A cell host | Took only 25 ms to catch up, and missed a stall that ended just before a wait did. One refusal then cut all of its tenant's waits to 10 ms. |
| A call with a key | Lost half of its wait for any delay before it, though most claims now come after the run |

## The choice

One type, `Stalls`, serves the three queues. A server that had work and did not run for 25 ms gets twice that time to catch up, which is enough at two thirds of its
capacity. Meanwhile its queue does not stand, and a wait ends only halfway to the deadline. A tenant that was overloaded before the stall gets none of that.

| Other option | Why not |
|---|---|
| Count waits in the time that the server has worked | Not built. At half of capacity, a stall of 200 ms leaves 100 ms of work, which is the whole wait. |
| Longer waits | Not built. Each refusal at the start of an overload would be as much later. |

An unread call may now be in doubt by 300 ms, up to a third of its time. The price: a guest that needs over two thirds of its time can be cut off early, where it was refused.

That rule had also shed load by accident. Without it, a call thread that stayed behind a flood took calls that were ever older, and three runs at three times capacity had 385 to 33,326 late answers,
against 0 to 28 before. The thread's *ration* of calls for each round did not prevent that, so it is gone. The time that a call lay unread now counts as its wait in the thread's line.

## Figures

Real nodes and the load tool share four cores of a busy machine. Calls have a deadline of 1 s, and a tenth have keys. About once a second, one node's processes are stopped for 200 ms.
Each figure is one run of 12 s over HTTP/2, unless it says otherwise.

| Nodes | Calls a second | Stopped | Build | Refused |
|---|---|---|---|---|
| 3 | 2,250 trivial | All of a node | `14d1862` | 5.1%, and 2.0% over HTTP/1.1 |
| 3 | The same | Its cell hosts | `14d1862` | 0.14% |
| 3 | The same | Its front, its hosts or both | With `Stalls` | 0 of 27,669 |
| 7 | 3,000 trivial | The same | With `Stalls` | 0 of 37,120 |
| 3 | 9,000 trivial | The same | With `Stalls` | 2.5%; a later run 0.6% |
| 3 | 1,300 of 1 ms | The same | With `Stalls` | 2.8%; a later run 0.4% |

At first the second for catching up ran on through stalls that had long been made up, and 4 simulated seeds in 60 refused calls. It now begins again once the queue has run empty, and none does.

`a_stall_lengthens_no_wait_in_an_overload_or_near_a_deadline` used to demand refusals from a host that was idle before its stall. It now overloads the host first.

## A line that drains does not stand

On 60 real machines, a call thread's line still caused nine refusals in ten. It stood once 64 calls had been late with no 100 ms between any two. A machine that loses its core for
30 ms several times a second gets there, though its line is empty most of the time. Each call that is in time now cancels one that was late.

| Success, % | 750 calls a second for each node | 1,500 |
|---|---|---|
| `d3577051`, from cold | 99.92 | 94.2 |
| `8dc2a071`, which has the [door](door.md) | 99.993 | 94.7 |
| The same with this change | 99.998, and 99.98 in a longer run | 97.9 |

Each is one run, so no gain is shown at 750. At 1,500 the machines are nearly full.
