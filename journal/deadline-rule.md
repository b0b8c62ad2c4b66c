# Refusing by the deadline

## The problem

On [400 machines](where-the-time-goes.md) calls were refused while a quarter of the cores idled. Calls had a second, and every line had its own idea of too long:

| Line | Refused after |
|---|---|
| A call thread | 512 calls had waited 25 ms, or this one 100 ms |
| The door | 50 ms of work had piled up |
| Forwarding | The way had a queue of 20 ms, and the call would wait 15 ms |
| Cells | The first in line had waited 75 ms, and from then on 25 ms |
| A cell host, and its loads of code | 100 ms, and after one such refusal 10 ms |

A machine that loses its core for 50 ms passes all of these. So four of the five had grown an excuse for stalls, and the host a second one for starvation.
Those waits were also too long for a true flood, whose first refusals came only after 100 ms.

## The rule

`fair/backlog.rs` has it. A call joins a line if it is expected to wait for at most a third of the time that it has left. It is refused later only if half of that time has gone, or a second.
A line that refuses over a quarter of its calls for 400 ms is overloaded, and lets new ones wait for 20 ms.

A stall needs no excuse any more. A host measures its pace by the CPU that it has had, which a stall does not advance. It refuses as the call arrives, so refusals are also quicker than before.

Gone are the door's estimator of surges, the host's timeout with its rests, the cells' record of stalls, all respites, and 18 constants. Eleven are new.

| Option | Verdict |
|---|---|
| Waits of 500 ms in place of 100, and no gate | The prototype: 0 to 0.3% failed, against up to 14%. It has no answer to a flood. |
| Refuse once the first in line has waited too long | It lags. At three times the capacity, the first has waited 333 ms when the line holds a second of work, and all of that is refused late. |
| **Refuse by the calls ahead and the line's pace** | In the host's model at three times its capacity, no refusal takes over 1 ms |
| An overload lasts while calls are refused | It feeds itself: with waits of 20 ms a busy machine always refuses a few. Clients that repeat those make it worse. |
| **An overload lasts while a quarter are refused** | A mild one sheds only its excess, with long waits. After a stall it ends by itself. |

## Where it is not the plain rule

- **The line for cells takes a quarter of a call's time.** With half, a simulated storm of guests that sleep 300 ms had a call wait 340 ms, load for 360 ms, and miss its second. A refusal is better than that.
- **The host's wait begins anew.** When it shared the wait for a cell, calls of 5 ms waited 667 ms for a cell and were then refused by the host: refusals had a p99 of 992 ms.
- **The network gets 80 ms, and not a third of a second.** Leases wait in the same queue. The gate takes from the rule only whether it is overloaded, and then keeps to 20 ms as before.
- **A call thread still knows of its stalls.** It cannot see how much lies unread, so it goes by the wait of the call that it reads. After a stall that wait says nothing of the next.

## What failed

- **Closing the gate only beyond a queue of 200 ms.** With a tenth too many calls the queue was still at 330 ms after 8 s, and the gate's own trials seem to have hidden it. The gate now closes as early as it did, and closing does little harm.
- **A door that learns the length of the way from its first answers.** Those come after the first refusal, so they now hold a third of a second of queue, and the window kept that. It starts from 40 ms.
- **No trial while results are prompt,** for the slow refusals of `wake-storm`: still 37 ms at p99. Those calls were spills of an entry that could have run them. Such a call no longer waits at the gate, and 99% of the refusals are within 10 ms again.
- **Only refusals telling a node that it is full.** They come later now, so a flood made nodes fetch the code of 393 hot services, where 100 are allowed. A wait of 50 ms counts too.

## What it costs

A flood's first half second is served slowly, after up to a third of each call's time. Where thousands of tenants overload a host with one call each, no tenant has a line to judge by. Calls then wait until half of their time is gone.
A guest that needs over half of its time can now miss its deadline where it was refused.
