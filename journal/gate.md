# The gate: a full network, and a simulator that can have one

## The problem

At 300,000 calls a second, 400 machines collapsed. We added *strain*: an entry that heard late from most peers forwarded a falling
share of its calls. That stopped the worst, but it refused 41% of calls on a network that was merely 150 ms slower, and gave a modest tenant
no more than a flooder. The simulator could show none of it, because its packets cost nothing.

## First, a cost

Each simulated machine now has one processor, and a packet takes 230 µs of it at each end (`sim/capacity.rs`). We chose that to put the knee near that
of real two-core machines. Envelopes are never merged, which is right for the sparse pairs of 400 nodes and unkind to 20. Trust the mechanisms, not the numbers.

The scenario `traffic` then collapsed with strain in place, and stayed down. All figures here are simulated, for each of 20 nodes, with seed 1:

| Offered | With strain: successes, and envelopes for a forwarded call | With a first gate and a budget |
|---|---|---|
| 300 a second | 119 after a cold start | 301; 1.99 |
| 1,200 | 310, nearly all of them local; 66 | 1,055; 2.09 |
| 300 again, a second later | 74; 65 | 306; 2.05 |

The envelopes were questions. An entry asked about the service's timeout for each call that took over 18 ms, and on a full network that is all of them.
An earlier experiment on 40 nodes had taken the two cures apart. With no questions and no shedding, the cluster still fell to 33 of 300 after an overload.
With a gate and the questions left on, it gave 112 of 300. Both are needed.

## Questions

They now have a budget of one for 25 calls. That alone let sleepers overrun a short timeout on a slow network, so a holder tells the entry of a timeout under 2 s by
itself, on its next tick. That is one message for a slow *guest*, and none for a slow network. Questions about a holder that has fallen silent are free, since
it gets no new calls. An entry no longer tells a holder that a deadline has passed, as [effects are fenced](effect-fences.md) without that.

## The gate

A result returns its dispatch's stamp and its time at the holder. The rest is transit, on one clock. A result that comes after its call was given up still counts,
or short deadlines would blind the gate just when it is needed.

| Tried | Result |
|---|---|
| Credits for each pair | Not built. A pair has 0.006 calls in transit, and a window cannot tell sleeping guests from a queue. |
| A threshold on the transit | Not built. It is strain again: far looks like full. |
| Close after three rises of the least transit, in rounds of 100 ms | Closed so late that the p99 of successes was 1,100 ms at three times capacity, and 551 calls failed a second after the drop |
| Rounds of 25 ms | p99 485 ms, and 206 failed |
| And avoid a holder whose own transit is long | p99 276 ms, and none failed. The least transit ignores slow holders by design, so one had kept a queue of a second. But 150 ms of added delay now closed the gate in every seed: noise was the third rise. |
| Count all but the two largest rises, and open after 300 ms | Chosen. A way that gets longer rises once for each direction. |

## Real machines disagreed

That gate (`d62fbff`) passed the simulator. On [39 real machines](real-machines.md#39-machines-beyond-their-means) it beat strain up to 2,400 calls a second for each node,
and on a slow network. At 4,500 it was far worse. Each row is one run at that rate, unless it has a range:

| Gate | Successes a second | Ran out their deadline | On a way with 100 ms of jitter (a unit test) |
|---|---|---|---|
| Strain (`78c7112`) | 883–926 | 0.01–0.06% | |
| The least transit (`d62fbff`) | 858–870 | 4.9–7.0% | Refuses nothing |
| And only a steady transit counts as distance (`83da63c`) | 895 | 4.5% | Nothing |
| The median | 895 | 0.25% | |
| The median, with a refusal's time at its holder as transit | 874 | 0.10% | |
| The least, and refusals do not count as delivered | 1,069 | 1.1% | |
| The median, and the same (`1815b7f`) | 925 | 0.12% | Refuses 17%, seconds later too |
| The least while open and the median on a queue (`428f159`) | 1,126 | 1.6% | Nothing |
| The lower quartile (`326ffb4`), chosen | 990–1,035 | 0.20–0.37% | Refuses 2% |

We first guessed that a starved machine's leaps were being learned as distance, and fixed that to no effect. A log of every round showed the cause: with the least
transit, 17 of 39 gates never closed. Among 38 holders one is nearly always quick. The simulator's machines are all alike and never stall, so it could not show that.
Those entries filled the holders, whose refusals made services hot, and the outposts then fetched code in the middle of the flood: 16,000 repairs, against 2,000 with the median.

The median keeps deadlines best, but can stay closed on a network that has room. The quartile is the compromise, and it cost two tests their strictness. The jittery way
may lose 2% where it lost nothing, and `traffic` allows 0.2% of failures a second after the drop where it allowed 0.1%, as one seed in nine had 0.11%.
Both have their first bounds again since the gate [lets bursts pass](bugs/gate-closed-on-a-burst.md).

## What is left

- Strain ran out fewer deadlines at three times capacity, and recovered a little sooner. With the median, nearly all such calls were in the first 4 s, so the gate closed too slowly.
  It now [closes sooner](bugs/gate-closes-late.md), which only the simulator has shown.
- One base serves all holders. A base for each would let the gate use the median, also where zones are unequally far.
- The gate sits in the core, so a refusal still costs the reading of its body.
- Other traffic is no constant yet: 250 envelopes a second for a steady node, 430 with usage reports, and 560 when the network is slow.

## The rules of lines and windows in detail

```text
client ─► door ─► line for the core ─► window ─► (hop) ─► line for a cell ─► cell host's CPU
```

A line is overloaded once it has refused over a quarter of its calls for 400 ms, and until that share has fallen. A long wait would serve no further call then.
A call thread or the gate is overloaded at once if calls come twice as fast as it passes them on, and have done so for 100 ms.

Calls are hurried where no single line can see the overload:

| Which calls | While |
|---|---|
| A tenant's, at one entry | The door and all lines behind it have together refused over a quarter of them for 400 ms |
| All at one cell host | It has refused that share of the calls of tenants that have hardly any waiting, with eight or more tenants ready to run. It ends once the host is idle for 20 ms. |
| Those with a `Torpor-Timeout-Ms` at one entry | Its packets queue for over an eighth of the time that they have left |

**A stall is no overload.** The time that an order lay unread in a cell host does not count toward the second. A call thread that did not run for 25 ms or more gets twice that time to catch up, and a second at most.

A full network refuses nothing by itself, and a refusal from a queue costs many times as much as one at the edge. A call that is let wait at the gate goes on within 100 ms, unless a trial finds a flood by then. One that the entry can run itself does not wait there.

## When the door and the gate begin and end

| Place | Begins when | Ends |
|---|---|---|
| The door | Refusals reach 1,000 a second | 1 s after the window last shrank |
| The gate | The network to most holders is congested, and calls pile up for 100 to 400 ms | 300 ms after it last shrank or refused |
