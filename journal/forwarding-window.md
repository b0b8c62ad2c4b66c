# A window in place of the rate of forwarded calls

Kept, at the second attempt. The rate was last in `53c4117c`, and the first attempt is `30a43d38`.

## The problem

The gate had two controllers: the [door's window](one-gate.md), and a rate of forwarded calls. On 400 machines, the first second of three times the rate cost 18,000 deadlines,
and the next second served 200,000 calls where later ones served 280,000. So the gate closed late.

## The design

Each entry has one window for its calls in transit, with the door's controller, and a fair queue before it. A call gives up its place with its result, or after 100 ms and twice the
transit, so that sleeping guests do not fill it. A surge far beyond the usual rate begins a trial before any result has come. That ended the late answers [beside a flood of large responses](bugs/late-far-beyond-capacity.md).

While the way queues, a holder's refusal costs the window a whole place. On [39 machines](gate.md#real-machines-disagreed) the rate had served more once refusals earned it no room.
In a unit test with three refusals in four, that halves the queue. It has not run on real machines.

## The first attempt

It failed `traffic` in 2 seeds of 14: at a flood's start the p99 of successes was 280 and 289 ms, where 220 is allowed. It also refused a modest tenant in a unit test.

| Tried | Result |
|---|---|
| Close after two trials in a row in which calls pile up | Over half fewer slow calls at twice the rate |
| A trial before any result, for every surge | More slow calls, and four times the refusals at the steady rate |
| Follow the median transit | Up to a third fewer served |
| Cut twice as deep | `traffic` failed in all ten seeds |
| Allow a queue of 100 ms | Less than half the failures in `weak-machines` with machines three times as slow. Already at 80 ms, the tests of a standing queue fail. |
| The same, only for a node that is slow alone | No gain |

## Why gates closed late

We logged every trial in the model of 60 stalling machines (`gate/forwarding/tests/cluster.rs`). One tick's evidence is noisy, and a trial that found too little threw it away. It also let all its
waiting calls go at once. A gate that stayed open then took what the others gave up, so its calls no longer piled up, and each further trial failed too. One failed six while its transit rose from 120 to 470 ms,
and then took that queue for distance. The rate had the same trial.

| Change | Why | Its own effect, in the model |
|---|---|---|
| A trial goes on while it has a pile and a queue, for up to four ticks | The evidence adds up | At twice the rate, 1,339 calls took over 400 ms, against 26,733 |
| A closed gate refuses by the expected wait, and a call that it lets wait will go | Calls had been refused after waiting for up to 100 ms | At three times, under 1% of refusals took over 50 ms, against 7 to 10%. The modest tenant loses nothing. |
| Calls that a short stall held up are no surge | A machine that stalls began a trial every few seconds, and each delays calls | At 1.5 times, those trials had closed gates by luck: about 21,000 slow calls a run, against 900 |
| A closed gate stays closed when it takes a steady transit for distance | A weak machine's queue grew in steps | Among uneven machines, 4,241 slow calls in four runs, against 6,180 |

We kept the third for the steady load, whose p99 is the main target. Its gain there is inferred, and not measured.

## Figures

The model, with a crude avoidance of slow holders added. Each cell sums four seeds, with 4 s of overload in each. *Uneven* machines differ by up to 15% from the mean.

| Load | Stalls of up to | The rate: calls over 400 ms | Over 1 s | The window: over 400 ms | Over 1 s |
|---|---|---|---|---|---|
| 3 times | 100 ms | 12,179 | 11 | 7,010 | 0 |
| 3 times, passed on in fits | 100 ms | 4,857 | 0 | 3,622 | 0 |
| 2 times | 100 ms | 56,446 | 14 | 3,946 | 0 |
| 1.5 times | 100 ms | 72,743 | 0 | 86,461 | 0 |
| 3 times, uneven | 100 ms | 19,990 | 285 | 13,352 | 3 |
| 3 times, uneven | 200 ms | 84,311 | 23,754 | 46,201 | 1,378 |

At the steady rate, even machines refused 338 of 900,000 calls with the rate and 282 with the window, and uneven ones 0 and 175.

| The simulator | The rate, 5 seeds | The first attempt, 12 that passed | The window, 10 seeds |
|---|---|---|---|
| `traffic`: p99 of successes at a flood's start, ms | 169–184 | 175–202 | 186–207 |
| Later in the flood | 92–133 | 119–131 | 72–92 |
| In one tenant's flood | 190–314 | 216–424 | 195–420 |
| Successes a second for each node there | 1,578–1,613 | 1,580–1,651 | 1,486–1,656 |
| `wide-flood` on 60 nodes, one seed: failed of 1,000 in the 2 s after the drop | 23 | 8 | 5 |

So the window is better where many tenants flood, and serves about 4% fewer where one does. There the door and this window both cut, which we take for the cause.

## What failed

- **Demanding 1.25 times the usual calls during a trial.** The usual rate follows a surge within the trial, so gates stayed open: a third to a half more slow calls at twice the rate.
- **A surge from 1.15 or 1.25 times the usual rate, fewer rises for a standing queue, or less allowance for distance.** Each helped at 1.5 times, and each refused calls on a way that only became longer.

## Refusals at the steady rate

We took those on 400 machines for a gate that closes for no need. But 87% of the failures in 95 s were at twelve entries, one of which was frozen on purpose. The worst failed most of their calls
for tens of seconds, and thousands had lain unread for over 300 ms. We infer that those machines were short of CPU.
