# Choosing a holder by its delay

> [A path that was not taken](README.md). It is built in `9d046dba`, and removed in the next commit.

## The problem

An entry chooses by several rules: three ceilings on a holder's [spared share](../admission.md), one for crowded cells, one for free cells, and a list of slow holders.
That list takes a holder only once a result is 40 ms late, and lets it go with the next quick one. So a machine that stalls for 200 ms each second
keeps half its calls, and they make the p99.

## One sum

The design is that of [an earlier attempt](quiet-calls.md#choosing-a-holder), whose failures it avoids. A call goes to the replica with the least sum of:

| Part | From |
|---|---|
| The wait for each call that is there, times the calls that are there | The load on the holder's last envelope. A call that the entry has added since counts three times. |
| Up to 25 ms as the second half of the cells fills | The same |
| How late its results have been: a mean over about eight, which halves in 2 s | The entry |
| 4 ms and an eighth for each step down the order: the entry, the home, the others | |

The constants are first guesses from that attempt. They were not tuned.

## Figures

On 10 real nodes, five entries call one service 8 times a second each, while its home's process is stopped for 200 ms each second. Builds ran in turn, on a busy machine, with about 280 calls a run:

| | Calls that the home keeps | Calls over 50 ms |
|---|---|---|
| Rules | 47, 50, 50% | 14.5, 11.7, 11.6% |
| One sum | 19, 16, 14% | 2.1, 4.6, 5.9% |

No call failed. With no stall both builds kept every call at the home. Here *every* call has the stalled home, and the calls that probe it still show in the p99.

`spill`, simulated on 10 nodes, seed 1:

| | Rules | One sum |
|---|---|---|
| Calls refused as the overload begins | 95 | 1 |
| p99 overhead of short, hungry and sleepy calls | 11, 62, 5 ms | 11, 64, 5 ms |
| Calls kept by a machine that is 40 ms late, or that stalls | Not run | 5%, 24% |
| The p99 of 120 services beyond the usual, in both cases | Not run | 0 ms |

The refusals fell, most likely because a load is now as of its envelope, and no longer as of the last tick.

## What it costs

- A holder that was very late gets no call from that entry for up to 11 s, against 1 s before. Its services wake on other replicas meanwhile.
- Each entry learns for itself, so with few calls for each pair of nodes a slow one keeps more. The earlier attempt saw a quarter at 2 calls a second.
- A call that a balancer sends straight to a stalled node waits for it. Only `/readyz` takes a node out there.

## Why it is not in the product

`spill` held in 52 seeds and `overload` in 12. But in `traffic`, seed 0, the p99 of successes at the start of a flood was 227 ms, and 220 are allowed.
Lateness faded too slowly for a flood. [A later attempt](../choosing-a-holder.md) mended that, and kept only the lateness.
