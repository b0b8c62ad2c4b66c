# Preempting with no epoch checks

**The problem.** Wasmtime checks an epoch at each function's entry and in each loop. An interpreter does that for every instruction of its own, and a trial put the cost at 18%.

| Option | Verdict |
|---|---|
| Fuel, or a counter of our own | Not built. It writes where an epoch check only reads. |
| Checks of our own, left out of short functions | Not built. The interpreter's own loop would keep its check. |
| A thread for each call, which the kernel preempts | Not built. A host has thousands of calls, and shares its CPU by tenant. |
| The tick's signal suspends the guest where it is (chosen, for shared engines) | Below |

## How

A signal's handler runs on the guest's own stack, where the kernel has saved all registers. So it can suspend the fiber as a host function would, which a
function that is not loaded does already. That is safe only if the signal interrupted the guest's own code, since the host's may hold a lock.

We first meant to just try again a little later. But a guest that loops over `memory.fill` is in its own code for about 0.2% of the time, so by our estimate it would
have held its host for 25 ms. So a second miss takes away the right to execute the guest's functions. The return to them faults, and that ends the turn.
The compiler appends a page of padding, so that no trampoline shares a page with them. The first miss only asks for a tick in 100 µs, since two `mprotect` calls over
an interpreter cost more than that tick, and short calls are often in the host.

`tests/processes/preemption.rs` has such spinners, also in prologues, in tail calls and at the end of the stack. It also checks that a guest keeps its registers while others are cancelled inside their handlers.

A cancelled guest is unwound in one jump to where the host entered it. Backtraces are off, so nothing walks its frames, which may be half made.

## What it gave

Warm CPU in ms, for one build with the checks switched on and off. The machine was busy, so both ran at once on one core. Each figure is the median of five rounds.
Ticks came in both, but that build did not yet suspend on them, so the few `mprotect` calls are left out.

| | With checks | Without | Saved |
|---|---|---|---|
| Python with Jinja2 | 3.9, 3.5, 3.4 | 3.3, 3.2, 3.1 | 8 to 16% |
| A Hono API | 3.3, 1.9, 4.2 | 2.7, 1.7, 3.4 | 12 to 20% |
| A Preact page | 10.6, 8.1, 14.3 | 8.2, 6.3, 11.6 | 19 to 23% |

We first ran them in turn. The machine's speed then hid the gain, and five of six pairs favoured the checks.

## What it costs

- About 200 lines, many of them `unsafe`, and a fourth Wasmtime engine in each host.
- It relies on Wasmtime letting a host function be called, and a trap be raised, above any instruction of a guest's function. An upgrade may end that, and those tests would tell.
- Only engines that run directly have it. Other code keeps its checks: the compiler's trial call counts them, and a whole component has more of Wasmtime's code in between.

## A wake paid for the bar

A trace of a wake's system calls showed both `mprotect` calls, over 5 MB of code for JavaScript. Giving a memory its image is the host's work inside the guest's first turn, and outlasts two ticks.
In profiles of second calls, `mprotect` had 6% of the host's samples for JavaScript and 5% for Python. Ticks now pass that step by. It happens once in a call, so no guest can loop on it.

## How a turn ends

A timer ends each of a guest's turns. Most code checks for that at every call and loop. A shared engine that runs directly has no such checks: the timer's signal suspends it.
If the signal keeps arriving while the host's own code runs, the guest's pages are made non-executable, so that it stops as soon as the host returns to it.
