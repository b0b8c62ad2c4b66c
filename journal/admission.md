# Admitting calls to a node's cells

## The problem

At the tag `baseline`, a node gave out cells and places in its queue first come, first served. It refused a call only
when the queue was full or the call had waited 100 ms, and no call left a busy node for an idle one. So one tenant could
take every cell, a refusal took as long as it possibly could, and one busy entry wasted the other replicas.

This is about the core's choices. How a host shares its CPU is in [host-scheduling.md](host-scheduling.md).

**All figures are simulated.** They come from the scenarios `noisy-tenants`, `overload` and `spill`, with each option
put into the core by an edit that was thrown away, and are medians of seeds. A node has one host with 64 cells, and the
hosts' own scheduler is always on. *Short* calls compute for 1.5 ms, *hungry* ones for 5 ms, and *sleepy* ones wait for
200 ms. A simulated core costs no CPU, so nothing here shows what a hop or a refusal costs a real node.

## Who gets a cell

The shares rule lets a tenant take a cell, or a place in the queue, while it holds fewer than eight times what is free.
The waiting tenant that holds the fewest cells goes first. Three modest tenants on three nodes, 8 seeds:

| Beside | First come: failed | p99 | Shares: failed | p99 |
|---|---|---|---|---|
| Spinners | 0 | 4 ms | 0 | 4 ms |
| Sleepers | 57% | 103 ms | 0 | 3 ms |
| A flood | 0.4% | 60 ms | 0 | 3 ms |
| A flood with keys | 1.3% | 55 ms | 0 | 2 ms |
| A crawler of 500 services | 0 | 16 ms | 0 | 2 ms |
| All together | 51% | 102 ms | 0 | 3 ms |

**Shares.** A fair host alone handles spinners, but not a tenant that fills the cells. The price is that a lone tenant
gets 57 of 64 cells.

## When to refuse

A tenant's line *stands* once its first call has waited 25 ms. Three nodes at three times capacity, 5 seeds per row:

| Calls | Refused when | Capacity used | Refusal p50 | Refusal p99 | Success p50 |
|---|---|---|---|---|---|
| Sleepy | Full or expired | 99% | 101 ms | 104 ms | 299 ms |
| | The line stands | 99% | 1.5 ms | 103 ms | 218 ms |
| Sleepy, with keys | Full or expired | 98% | 111 ms | 116 ms | 308 ms |
| | The line stands | 98% | 6.5 ms | 114 ms | 230 ms |
| Short | Either | 99% | 11 ms | 73 to 74 ms | 10 ms |
| Hungry | Either | 98% | 11 ms | 67 ms | 74 ms |

**When the line stands.** It matters only where cells run out first: when the CPU does, the host refuses before a line
forms. It does not shorten the p99, because some calls that joined a moving line still expire in it.

## Where a call runs

One service gets twice what one node can take: through one of three replicas, or from five outside entries at its home
among five replicas. Each cell has the calls that failed and the p99 overhead, after the first 500 ms, of 24 seeds.

| Option | One entry: short | Hungry | Sleepy | One home: short | Hungry | Sleepy |
|---|---|---|---|---|---|---|
| No spill | 50% | 50% | 51% | 50% | 50% | 51% |
| A busy flag | 0, 85 ms | 10%, 121 ms | 0, 4 ms | 1.2%, 98 ms | 0.9%, 116 ms | 13%, 99 ms |
| A spared share, with one threshold | 0, 88 ms | 34%, 126 ms | 0.6%, 29 ms | 0, 11 ms | 0, 50 ms | 0.1%, 5 ms |
| **A spared share, graded** | 0, 8 ms | 0, 61 ms | 0, 4 ms | 0, 11 ms | 0, 60 ms | 0, 4 ms |

The flag is set after a tick in which calls waited over 4 ms. It and the graded share have the corrected count of free
cells (below). The graded share rises towards 50, 75 or 100% at waits of 4, 10 and 25 ms, and towards 75% once two thirds
of the cells are busy. It sinks only while the holder is at ease. A spared call goes to the better replica that has the
fewest of the entry's calls.

A holder tells of its load once a tick, so a sudden overload is still refused in part for its first few ticks.

## Overload and noise against 0.2.0

The worst second of a trivial flood seemed to have fallen, but the figures came from different machines. So both builds ran in turn on one idle
machine of 32 cores, three times each, under the newer load tool.

| | 0.2.0 (`e4534b0`) | `043d9f2` |
|---|---|---|
| Trivial: capacity, a third of what is then offered | 29,660; 27,436; 29,670 | 46,894; 49,287; 45,131 |
| Its worst second, as a share of the best | 57%; 62%; 62% | 50%; 35%; 31% |
| The same in calls | 18,400; 17,300; 21,400 | 23,400; 17,300; 14,000 |
| Its refusals, p99 | 121 to 144 ms | 217 to 289 ms |
| Worst second: 1 ms; keyed; trivial keyed | 85 to 92%; 84 to 92%; 57 to 67% | 87 to 91%; 89 to 91%; 59 to 72% |
| Modest tenants' p99 beside hogs; a flood; uploads | 19 to 31; 19 to 121; 13 to 18 ms | 17 to 21; 18 to 21; 8.9 to 9.9 ms |

The share did fall. The surge is 1.6 times as large, as the capacity is, so the same six cores refuse nearly twice as many calls. Our guess is that calls
became cheaper and refusals did not. No run offered both builds the same rate, which would tell.

## Wrong guesses

- **That a share would not swing as a flag does.** With one threshold it was worse than the flag for hungry calls. At
  two thirds of capacity every replica waits 4 ms at times, so all rose to nearly 100%. Then none was better off than the
  entry, which kept every call and refused half, while the idle replicas sank by 2% a tick.
- **That waiting shows load.** Sleepy calls do not wait until the last cell is gone. Hungry ones get a first turn
  quickly, and are reported only when they end. The share sank until there were refusals, every few seconds.
- **That an entry could compare its calls at a holder with that holder's free cells.** The advert already counts
  most of them, so a holder looked full at half its cells. Now only calls since the advert count.
- **That the simulator could price shedding at the ledger.** With 30 ms syncs and 15,000 keys a second per node from one
  tenant, the others' keyed calls had a p99 of 236 ms with shedding and 252 ms without, and none failed. A simulated
  commit takes no longer for being large, so this shows only that shedding spares modest tenants.
