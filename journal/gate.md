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

## What is left

- A step in delay that meets a real queue closes the gate, which then takes 2 s to learn that the rest is distance. One seed in eight showed that when the
  step came 2 s after a flood, and refused 2% of that phase. The scenario now takes its step from a calm network.
- The gate sits in the core, so a refusal still costs the reading of its body.
- Other traffic is no constant yet: 250 envelopes a second for a steady node, 430 with usage reports, and 560 when the network is slow.
