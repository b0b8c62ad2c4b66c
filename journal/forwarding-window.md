# A window in place of the rate of forwarded calls

Built, and not kept. Its code is not in this history.

## The problem

The gate has two controllers: the [door's window](one-gate.md), and a rate of forwarded calls. On 400 machines, the first second of three times the rate cost 18,000 deadlines,
and the next second served 200,000 calls where later ones served 280,000. So the gate closes late.

## What was built

Each entry had one window for its calls in transit, with the door's controller, and a fair queue before it. A call gave up its place with its result, or after 100 ms and twice the
transit, so that sleeping guests did not fill it. A surge far beyond the usual rate began a trial before any result had come.

The model of 60 machines in `gate/tests/cluster.rs`, one run each, before the window's last changes. A slow call took over 400 ms.

| Load, for 4 s | The rate: served by a node in the worst second; slow calls | The window |
|---|---|---|
| 3 times | 437; 4,942 | 439; 4,413 |
| 3 times, passed on in fits | 223; 663 | 428; 1,701 |
| 2 times | 666; 20,397 | 711; 17,658 |
| 1.5 times | 880; 19,904 | 978; 5,388 |

It also ended the late answers [beside a flood of large responses](bugs/late-far-beyond-capacity.md), in that test's one seed.

## Why the rate stays

The scenario `traffic` failed in one seed of ten: at a flood's start the p99 of successes was 279 ms, where 220 is allowed. The other nine had 179 to 202 ms, and the rate had 176 in the one
seed that we ran. The last version also refused a modest tenant in a unit test. It never ran on real machines, which have [disagreed with the models](gate.md#real-machines-disagreed) before.

| Tried | Result |
|---|---|
| Close after two trials in a row in which calls pile up | Over half fewer slow calls at twice the rate. It may help the rate too. |
| A trial before any result, for every surge | More slow calls, and four times the refusals at the steady rate |
| Follow the median transit | Up to a third fewer served |
| Cut twice as deep | `traffic` failed in all ten seeds |
| Allow a queue of 100 ms | Less than half the failures in `weak-machines` with machines three times as slow. Already at 80 ms, the tests of a standing queue fail. |
| The same, only for a node that is slow alone | No gain |

## Refusals at the steady rate

We took those on 400 machines for a gate that closes for no need. But 87% of the failures in 95 s were at twelve entries, one of which was frozen on purpose. The worst failed most of their calls
for tens of seconds, and thousands had lain unread for over 300 ms. We infer that those machines were short of CPU.
