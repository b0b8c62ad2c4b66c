# The door: the gate's rates at the edge

Built in `56359a04`, and [removed](#why-it-was-removed). The windows are back, and are [now the door](one-gate.md). The collapse at ten times had [other causes](cheap-refusals.md).

## The problem

Each call thread had a [window](admission.md#refusing-at-the-edge) for each refused tenant, and a ration of calls for each round. Both had controllers of their own, and the simulator ran neither.

## The choice

The gate estimates what is served of a tenant that keeps being refused, and publishes a rate a little above that. The controller is the one that it has for the network.
The ration gave way to [one test of a standing line](stalls.md).

| Other option | Why not |
|---|---|
| One rate for all refused tenants | Not built. A spinner's few calls are all refused and all within its share, so they would cut a cheap flood's rate without end. |
| One rate from the queueing delay of all calls | Not built. It could refuse calls that no queue would have refused. |

The holder's guess that a ledger is behind, and the order of warm calls, are still separate.

## Figures

`torpor-bench scenario overload --nodes 1 --times 3,10 --capacity N`, with the node on two cores and the load on two more. The machine was full of builds, and runs of one build differed by
more than builds did. Each cell is one run: the worst second as a share of the best, the refusals' p99, and late answers if there were any. **No gain of the door is shown.**

| Guest | Times | `14d1862` | With the stalls' rules, and windows | With the door, a debug build |
|---|---|---|---|---|
| 1 ms | 3 | 91%, 95 ms; 82%, 95 ms | 94%, 94 ms | 67%, 97 ms |
| | 10 | 48%, 78 ms; 22%, 80 ms | 86%, 83 ms | 64%, 100 ms |
| 1 ms, keyed | 3 | 42%, 120 ms | 70%, 97 ms | |
| | 10 | 17%, 189 ms | 49%, 190 ms | |
| Trivial | 3 | 57%, 86 ms; 37%, 977 ms | 70%, 101 ms; 69%, 98 ms; 10%, 1,703 ms † | 48%, 1,277 ms, at a lower rate |
| Trivial, keyed | 3 | 62%, 163 ms | 20%, 1,245 ms, 4,324 late † | |
| | 10 | 0%, 4,941 ms, 433 late | 0%, 6,954 ms, 85,833 late † | |

† Beside a build of our own. That may explain the late answers, but a regression is not ruled out.

We take the p99 near 100 ms for the first burst, which may use its whole wait, and is over 1% of the refusals of a surge of 5 s.

## Why it was removed

On a quiet machine, one node on two cores, without LTO, in three alternating runs. Each figure is the worst second as a share of the best.

| Guest | Times | With windows (`67a52c23`), % | With the door (`56359a04`), % |
|---|---|---|---|
| 1 ms | 3 | 96, 93, 91 | 81, 86, 82 |
| | 10 | 92, 76, 77 | 66, 83, 71 |
| Trivial | 3 | 61, 58, 41 | 38, 21, 22 |
| Trivial, keyed | 3 | 70, 35, 46 | 32, 77, 40 |

The median refusal of trivial calls took 1 to 4 ms with windows, and 39 to 73 ms with the door. We think that a window follows each result, where a rate is a tick old.
That commit's vote for each holder, and its patience with a first burst, are kept. They were not measured apart from the door. The best runs on [60 machines](stalls.md#a-line-that-drains-does-not-stand) had the door.

Neither stands ten times the capacity of trivial guests. In both, 758,000 to 882,000 of 1,075,000 answers came late, and the worst second served 3% or less.
Release `14d1862` is as late there. But it left 0 to 13,000 calls with no answer at all, and these builds leave 57,000 to 103,000. We have not found why.
At three times, its refusals' p99 is 71 to 77 ms, against 79 to 121 with windows, in separate runs.
