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
- **A call thread that waits for the rule's 400 ms.** At ten times the capacity, up to 12,827 of 525,000 answers were late, on a machine whose senders were behind too. The call that a thread reads has waited a tenth of what the newest will.
  So a thread that falls behind by over half of the time that passes is overloaded once a call is 100 ms late.
- **Crediting a host's line with 16 calls,** as the line for cells is. With 85 calls a second for each tenant, the expected wait was 40% short, and over 1% of the refusals took 500 ms. It gets four.
- **Only refusals telling a node that it is full.** They come later now, so a flood made nodes fetch the code of 393 hot services, where 100 are allowed. A wait of 50 ms counts too.

## Figures

All are from a machine with a load average of 60 to 120, on which equal runs differ by up to six times in their failures. So they show no gain yet, and only that nothing collapses.

**A stall.** One node on two cores had 391 JavaScript services at 70% of its capacity, and clients that repeat refused calls. Its cell hosts were stopped for 3 s, in a run of 18 s.

| Build | Refused at least once | p50 and p99, with repeats |
|---|---|---|
| 0.5.0 | 26% | 14 ms; 11 s |
| The rule | 21% | 9 ms; 7.8 s |
| The rule, while other work took over a third of the cores | 53% | 3.6 s; 27 s |

In the second run the node served 560 to 815 calls in each second after the stall, where its capacity was 640. It refused none after 7 s, which is the least that 30% of spare capacity allows.
The third run did not recover. Its cores gave as little as 110 calls a second each, and were offered 120, so we take it for a true overload. That was not traced.
The simulator has the same case as a test, with one tenant and with 200.

**Floods.** `scenario overload` on one node with two cores, with both builds at the same time and with the same profile. These are thousands of successes in one run each, from before the last two changes above. No answer was late.

| | Trivial, 3 times | 10 times | With keys, 3 times | 10 times |
|---|---|---|---|---|
| Before | 92 | 86 | 79 | 40 |
| The rule | 76 | 91 | 86 | 65 |

With those changes and a build without LTO, the same loads had no late answer either. It served 121, 112, 74 and 55 thousand, where 0.5.0 served 140, 168, 119 and 83. Its refusals had a p99 of 190 to 780 ms, against at most 270.

**The rig** ([`busy-machines`](../docs/load-tool.md#busy-machines)) with the hop at 1,200 calls a second was a true overload on that machine. 0.5.0 failed 6, 36 and 39%, and a build without LTO 52 and 48%.
That build also took more CPU for each call, so the rule's part in this is not known.

## Slices and priorities, not taken

In the rig with the hop, the kernel's default slices and hosts at nice 0 together took the wakes' p99 from 212 and 408 ms to 140 and 180. But `scenario noisy` pays for each. These are modest tenants' plain calls on one node with three cores, in ms:

| | p99 beside hogs | p99 beside a flood | p50 beside 1,500 connections |
|---|---|---|---|
| As it is | 10, 15, 11 | 11, 13, 7 | 34, 22, 35 |
| Default slices | 14, 19 | 10, 14 | 47, 35 |
| Hosts at nice 0 | 8, 10 | 25, 228 | 67, 81 |
| Both | 14 | 16 | 48 |

So both stay as they are, until a quiet machine has weighed the two.

## What it costs

A flood's first half second is served slowly, after up to a third of each call's time.
A guest that needs over half of its time can now miss its deadline where it was refused.

## A second look

**The start of a flood** in the simulator's `traffic` had a p99 of 189 to 225 ms, against a limit of 220. In a trace, the slowest calls had waited 75 to 100 ms in the gate's trial, and were then pushed into a transit of 140 ms.
They had been promised their turns by the transit from before the queue. So a trial that finds a flood now judges their places again, by the transit that it has seen. Five seeds give 181 to 193 ms.
Ending the trial sooner was not tried, as it would take more bursts for floods.

**A stall on starved cores** does end. One node shared its two cores with two spinning processes, at about 60% of what it could then serve. Its hosts were stopped for 3 s, and clients repeated refused calls. It refused none from 5 s after the stall.

**A lasting overload kept a long tail.** These are a development build and the release 0.5.0, on one node with two cores and a machine with a load average over 100. Deadlines are 1 s.

| Guest | Times | Successes, 0.5.0 and now | Their p99, ms | Refusals' p99, ms |
|---|---|---|---|---|
| 1 ms | 3 | 9,011; 10,516 | 83; 488 | 86; 502 |
| | 10 | 9,907; 10,307 | 82; 485 | 25; 5 |
| 1 ms with keys | 3 | 8,754; 9,182 | 84; 487 | 83; 503 |
| | 10 | 9,117; 8,511 | 85; 497 | 85; 510 |

Most slow refusals come in the first half second, but the slow successes go on. We take it that the door refuses so much that the hosts' lines refuse little, and so never count as overloaded. A host does not count the calls that run out of their wait either.

Six more floods had trivial guests. None collapsed, though their worst seconds had 41 to 85% of the best.
One of them answered 16 calls late, at three times the capacity, where the successes' p99 reached 930 ms. That was not traced. The waits of the call thread, the core and the host can add up.

## Hurried calls

The guess above was right. The door shortens a queue only if most answers have waited, and holds back only services that were refused. So one service at a time built a line at its host, up to its first refusal. Only the door saw how much was refused in all.

| Option | Verdict |
|---|---|
| The door cuts its window for any one slow answer | One slow holder or ledger would close it for all |
| A host stays overloaded for longer | It never became so, as the door begins first |
| Serve the newest call first while a line stands | It would mend a flood's first second too, but a burst's slowest call would wait for the whole burst |
| **The door has a `Backlog` for each tenant, and marks the calls that it lets in** | The mark travels with a forwarded call. Each line then allows 60 ms. |

A host now also has one `Backlog` for all tenants with hardly any calls waiting, counts the calls that run out of their wait, and takes up to 2 ms between two turns as part of its pace.
In its model, a flood of 5,000 tenants has a p99 of about 60 ms from its third second. The three changes were not measured apart.

These are one node on two cores with guests of 1 ms, a development build against the release, in one run each at a load average of 120. It was before the window's floor below.

| Times | Build | Successes | Their p99, ms | After the first second | Refusals' p99 |
|---|---|---|---|---|---|
| 3 | 0.5.0 | 8,540 | 85 | 83 | 87 |
| | Hurried | 7,968 | 407 | 62 | 64 |
| 10 | 0.5.0 | 9,125 | 88 | 85 | 45 |
| | Hurried | 8,702 | 454 | 62 | 62 |

So the first second stays slow. Until a flood has lasted, it cannot be told from the bursts and stalls for which the rule exists.

**What failed.** Hurried refusals cut the door's window to one place, and a simulated host idled for 12% of the time after a stall. Four calls now pass any window.
And a host's pace at first counted every short gap, also those with no turn, so a host that had only read its orders refused 163 of 200.

**What a second reader found.** Both showed in the host's model, with guests of 1 ms.

| Fault | Before | Fix |
|---|---|---|
| One tenant whose own calls ran out of their waits made the whole host hurry | A neighbour lost 45 of a burst of 66 | A refusal counts only while eight tenants are ready, and if the call could wait for over 20 ms |
| The short wait kept itself going after a flood | With bursts of 100 calls each 200 ms, which is half of the capacity, 40% were refused for good | 20 ms of idleness end it |

Steady calls at 90% of the capacity ended it before, too. A tenant's own `Backlog` has no such end, so by our reading its own bursts at that pace can keep it overloaded.

**Late answers on 60 machines.** With the hop at two and three times the peak, the rule served 83% where 0.5.0 served 62 to 66%. But 1,838 and 1,365 answers were late, against 35 and 113, and a few starved entries gave most of a sample.
Even their refusals took 1.3 s. We infer that a call paid its entry's queue of packets twice, once unseen on the client's side, and then waited 500 ms at a host. Too few were refused for any line to count as overloaded.
So an entry whose gate sees a queue of over an eighth of a call's time hurries that call. This has a unit test, and had not run on real machines when we wrote this.

**Calls with keys** had 11.7 ms of `queue` there, where a round trip takes about 3.5. Two round trips and a sync are most of that, so fewer wakeups could gain little, and the path is as it was.
