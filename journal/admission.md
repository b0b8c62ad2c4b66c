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

The share did fall. The surge is 1.6 times as large, as the capacity is, so the same six cores refuse nearly twice as many calls. No run offered both
builds the same rate, so a regression is not ruled out. The next section has the cause of the low share.

## Refusing at the edge

We blamed the cost of HTTP/2, and had never counted the causes. Of 864,000 refusals of a trivial flood, 28% came from the edge, 61% from the core's line
for cells, and 11% from cell hosts. Call threads took 74% of the CPU, and the hosts that did the work 21%. So the front, which outranks the guests, spent
their CPU on carrying calls to the place where they would be refused.

| Option | Verdict |
|---|---|
| After a refusal, refuse the service's next few calls | Not built. It would refuse a call to an idle node, after a burst. |
| A window of open calls for each service | Not built. With 64 services on six threads, even one call each is too many. |
| **A window for each tenant, over its services that were refused** | Deep refusals fell to 3% to 7% of all |
| Also narrow it for each answer that waited 8 ms | One run: refusals' p99 19 ms against 64, but a tenth fewer successes. A slow ledger or network would close it for good. |
| **A pause of up to 1 ms between a refusing thread's passes** | See below |
| Prebuilt refusals | Not built. In a profile of refusals alone, no symbol of ours or of the JSON encoder had 1%. |
| Reading 8 KB of a connection at a time | No gain that we could tell from noise, and it hides how far a thread is behind |

The window alone made the queues short, and so the batches small: each few refusals had their own wakeup, read and write. With every call refused,
1,225,000 took 11.8 s of CPU without the pause, and 7.5 s with it.

These runs are of two nodes on four cores of a machine **shared with builds**, whose speed varied by three times. Each row is three runs in turn with the other
build of its pair, under `--capacity`, so at one rate: 180,000 calls a second, or 72,000 with keys.

| | Successes in the worst second, as a share of a third of that rate | Refusals in ms, p50 | p99 |
|---|---|---|---|
| Trivial, before | 23, 35, 20%; later 28, 34, 23% | 44 to 723 | 236 to 1,182 |
| With windows and the pause | 57, 71, 50%; later 41, 74, 47% | 1 to 177 | 79 to 495 |
| With keys, before | 37, 32, 27%; later 26, 36, 17% | 49 to 65 | 358 to 452 |
| With windows and the pause | 66, 43, 52%; later 55, 60, 39% | 2 to 15 | 141 to 310 |
| Trivial, an early window and no pause | 36, 32, 37% | 1 to 65 | 91 to 327 |
| The same with the pause | 12, 47, 44% | 1 to 10 | 85 to 357 |

Over the whole surge, the last pair served 23,000 to 25,000 a second without the pause, and 28,000 to 37,000 with it. On a machine of our own, whose host held
back much of its CPU, the one run without the pause was the best of five: 86% and 81 ms. It was also the calmest, so the pause's gain is shown only here.

Our first window shrank to the calls that were open at each refusal. Those dip with every batch of answers, so it closed entirely, and a modelled flood
left a quarter of the capacity unused. A window also counts calls and not their cost. Beside a service's own spinners, 14% of its sleeping calls
succeeded, against 38% with no window. So none starts until a thread sees 1,000 refusals a second. The table is from before that rule.

With that rule, and each build offered three times its own capacity, three runs in turn kept 66, 61 and 56% of a trivial flood against 40, 40 and 44%. With keys they kept
87, 87 and 60% against 43, 76 and 42%. Calls of 1 ms with keys kept only 70 to 82% there, and the old build was not run with them. On an idle machine, three runs
of `6250175` gave [the figures in the manual](earlier-figures.md#overload).

90% is still out of reach for trivial calls. A refusal costs about 5 µs, nearly all of it in HTTP/2 and the kernel, and a success 47 µs. Two refusals for each
call of the capacity thus take a fifth of it.

## Quiet hosts

Beside hogs, modest calls waited in `queue`, and we found no long system call on a host's own thread. Every host was busy, and so waited for a core. One host in
eight is now kept from crowding tenants. One node on ten *shared* cores, five runs in turn, as the modest tenants' overhead in milliseconds:

| | Hogs, p50 | Hogs, p99 | Flood, p99 |
|---|---|---|---|
| All hosts alike | 1.1 to 2.1 | 9.6, 12.4, 8.8, 8.6, 10.3 | 9.5, 12.6, 5.7, 6.4, 7.2 |
| One kept quiet | 0.8 to 1.1 | 9.6, 6.8, 7.6, 7.9, 6.5 | 18.7, 5.9, 11.1, 4.6, 8.5 |

At full size, one pair gave 22.6 against 15.2 ms beside hogs, and 21.1 against 16.5 beside the flood. In a second pair the machine's host held back so much CPU
that calls failed in both, and far more with the quiet host. So the gain beside hogs is likely, and that beside a flood is not shown. The flood lost about 5% of its successes.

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
