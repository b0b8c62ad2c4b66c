# Calls without adverts

> [A path that was not taken](README.md). None of this is in the product.

**All figures are simulated.**

## The problem

An entry greeted all five replicas of a shard before its first call, and beat with them for 30 s. Under load that is every pair. The beats carried
four things: proof of life, load, a bound on the peer's clock, and the map's version.

`envelopes` counts what a node sends beside dispatches and results. At 100 nodes and 750 calls a second each, one run for each row:

| Envelopes a second | Idle | 5% of services active | 55%, and one hot | The same, 150 ms slower |
|---|---|---|---|---|
| With adverts | 135 | 347 | 490 | 666 |
| Calls without adverts | 135 | 146 | 208 | 290 |
| Also questions only on evidence, and quieter control | 107 | 118 | 125 | 127 |

With adverts, the second column was 897 at 400 nodes and 2,200 at 1,000. The second row also has usage reports in batches, which account for about 130 in
the third column and 220 in the fourth. Of the last step, questions account for 59 in the fourth column, and 2 at most elsewhere.

## The fence needs only the call

Each envelope carries its sender's clock, which gives the receiver a lower bound that loses 1/32 of its age. A result is fenced with its own dispatch's
stamp. Only the dispatch itself has no fresh stamp to go by, and most wakes come over a quiet pair.

| Option for a dispatch over a quiet pair | Verdict |
|---|---|
| Greet first, or let the holder send it back with a stamp | A further round trip for most wakes |
| Translate its expiry with the old stamp | Refuses every call after 32 s of quiet |
| **Start unless it is provably old, and let effects ask** | Chosen |

The price is that a guest can start for a call that was given up. It cannot act, and the promises say so. The checker for
abandoned runs is unchanged, and stricter than that: a freeze of over 2 s also ends the route lease, and no sweep has met the remaining case.

A guest's first effect needs 20 ms of the entry's first 40 ms of patience, which a stamp of 0.6 s has lost. By arithmetic, that is 1% of calls at 100 nodes and
30% at 400. A longer first patience for all would delay a short `timeout` at a frozen holder ([effect fences](../effect-fences.md#the-entrys-patience)).
So only an entry that forwards 50 calls a second adds the loss, up to 250 ms. Messages matter there, and under load the budget for questions allowed such an overrun already.

## Boots

A dispatch names the holder's boot, so a duplicate cannot run after a restart. A worker greets all members when it starts, 32 on each tick, so that no call waits for it.
The holder keeps nothing of a greeting. Every later envelope shows a stamp that was made while its boot was alive, and those stamps put an entry's boots in order.

Envelopes may pass each other. An `Abandon` names its dispatch's sequence number, and the holder marks that as seen. That replaced a rule that refused every overtaken dispatch.

## Failures

| Option | Verdict |
|---|---|
| Only overdue calls | Each entry loses a second of calls to a frozen node |
| Every replica reports | Four times the envelopes |
| Report after a fixed silence | When all links become slower at once, every node reports every other |
| **The next replica reports, once others have been heard 175 ms later** | Chosen |
| Also report a return | Not needed: a thawed node answers the probe that waits in its socket |

Ten nodes under load, 300 seeds each:

| | 0.3.0 | Now |
|---|---|---|
| Calls lost to a freeze, for each run | 9.4 | 7.2 |
| Calls lost to a kill | 0.96 | 0.97 |

A cut that no replica sees is now noticed after 0.4 to 1 s, where adverts took 250 to 700 ms.

## Choosing a holder

One sum of delays replaced three ceilings, a rule for crowded cells, a spared share and a list of slow holders.

| What a holder reports, in `spill` and `overload` | Result |
|---|---|
| The average wait of its last calls | Failed. A few refusals made an idle node look busy, and up to 42% of capacity went unused. |
| The wait for each call ahead, and its calls now | 4 of 16 seeds failed, most likely as five entries filled one holder at once |
| **The same, and the entry assumes that others have added calls as it has.** A place counts as 2.7 ms instead of 4. | None of 264 failed |

The p99 overhead of spilled calls is as before for short and sleepy ones, 13 and 4 ms. For hungry ones it rose from 62 to 82 ms, because a wait for a first turn
understates their delay. Weighing waits a third more gave 71 ms, but lightly loaded services then left their homes.

In `slow-holder`, one of 15 machines answers 40 ms late. This is the share of its calls that it keeps, over three seeds:

| Memory of a delay | 8 calls a second for each pair, as on 100 nodes | 2, as on 400 |
|---|---|---|
| 0.5 s | 30 to 36% | 56 to 71% |
| **2 s** | 8 to 12% | 25 to 29% |
| 4 s | 5% | 13 to 19% |

We took 2 s, since a longer memory moves more load for one bad moment. A slow machine thus still shows in the p99 of a small cluster.

**Preferring the entry's zone** was built and dropped. Five replicas lie in three zones as two, two and one, so the lone replica gets a third of the shard's calls.
The busiest holder had 2.1 times the mean load, against 1.25 to 1.3, and a service would be warm on three nodes instead of one. The simulator gives zones no distance, so the gain, about one
round trip between zones, was not measured.

## What we got wrong

- **Sequence numbers began again with each boot of a holder.** A late `Abandon` then voided a later call, which waited for good. The sweep found it as a leak.
- **A slow clock looked like a slow machine.** After a call of 200 ms, drift adds up to 4 ms to the transit.
- **One late result made an idle entry count as busy**, and all its holders as far. `frozen-timeout` found it in 2 of 24 seeds.
- **Questions went to the silent holder again and again**, so none was left for the replicas that could answer. Now a holder owes one answer at most.
- **A budget alone does not make questions quiet.** On a slow network every call passed 18 ms, and entries spent the whole budget. A call is now overdue only after twice the usual transit.
- **A thawed entry trusted every holder.** Its peers had ended their links during the freeze, and its first call went into one of them and got `lease_lost`. Adverts had hidden this, by going stale.
  A test on real processes found it. A worker that has taken no step for 1 s now suspects all holders.
