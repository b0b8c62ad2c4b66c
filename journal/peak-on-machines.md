# The peak on real machines

## The questions

**On 60 machines: does the rig predict them?** `busy-machines` was tuned on the figures of 0.5.0, so it has proved nothing yet. For refusing by the deadline and avoiding slow nodes, it predicts:

1. By the map, a wake p99 of 0.34 to 1.18 times that of 0.5.0, depending on whether a few machines are weak or all are busy.
2. With the hop at twice the peak, fewer failures than 0.5.0, but still 9% to 25%.

One machine cannot check that, as the rig's tunnel and stolen time are the very things in doubt. Three nodes also share packets where 60 do not.

**On 400, if those agree: are the brief's targets met?** The brief names that size, and 60 machines have behaved differently from 400 before.

## 60 machines

Sixty two-core machines in three zones, and six load machines of six cores, by `scripts/fleet`: 300,000 services and 45,000 calls a second. The builds took turns three times, and each cell lists its runs in order.
The new build is `34031771`, which has the deadline rule and the balancer's choice, and not the later changes. Both had the same load tool, which imitates the new balancer, and the same guests. Hosts stole 12% to 41% of a core from each machine at the peak.

| | 0.5.0 | `34031771` |
|---|---|---|
| The floor with no hop, a minute before: wake p99, ms | 350; 90; 56 | 27; 64; 26 |
| By the map at the peak: good, % | 99.89; 99.61; 99.85 | 100; 99.995; 100 |
| Its wake p50, ms | 12; 12; 14 | 10; 11; 7.3 |
| Its wake p99, ms | 152; 256; 215 | 70; 64; 64 |
| Its storm: good, % | 100; 100; 99.47 | 100; 100; 100 |
| Twice the peak by the map: good, % | 99.71; 99.58; 98.69 | 99.989; 99.985; 99.986 |
| At random entries: good, % | 99.98; 100; 99.95 | 100; 100; 99.69 |
| Their wake p99, ms | 197; 83; 304 | 99; 99; 362 |
| Twice the peak at random entries: good, % | 92.2; 90.0; 91.0 | 97.2; 98.9; 93.7 |
| Three times: good, % | 66; 62; 64 | 79; 83; 76 |
| Late answers of 3.2 million, by the map | 8; 394; 569 | 11; 32; 2,880 |
| At random entries | 35; 113; 103 | 1,838; 1,365; 5,293 |

- **The first prediction holds.** By the map the p99 is 0.46, 0.25 and 0.30 times that of 0.5.0. So real machines are like the rig's *weak* ones: a few lose much, and most lose little. The *busy* ones, where nothing was gained, are not what these hosts do.
- **The second holds in direction, and was too gloomy.** 1% to 6% failed with the hop at twice the peak, where the rig said 9% to 25%. For 0.5.0 it was 8% to 10%, where the rig said 26% to 41%.
- **The rig missed a regression.** In a flood with the hop, 12 to 52 times as many answers were late. The deadline rule admitted calls so near their deadline that an entry with no core could not answer in time.
- **The floor is a weak yardstick here.** It was worse before each run of 0.5.0, by up to 13 times. It plays just after the import, so 0.5.0's nodes may still have been busy, or the hosts were. We did not find out which, and the second would flatter the new build.

## 400 machines

One run of `bb430379`, which adds short waits in a lasting overload, the nearest second clock and `h2`. It had 400 two-core machines, 40 load machines of six cores, 2 million services and 300,000 calls a second.
**Every target but the storm by the map is missed, and the figures are worse than [those of 0.5.0](where-the-time-goes.md).** No answer was wrong, and the audits found every service.

| | 0.5.0, on other machines | `bb430379` | From the calmer half of the load machines |
|---|---|---|---|
| Fixed work on a node, ms | 52 | 67 | |
| Stolen from a node at the peak, % of a core | 14 | 31 | |
| The floor with no hop: good wakes, %; p99, ms | 100; 72 | 90.4; ∞ | |
| By the map: good, %; wake p99, ms | 99.991; 181 | 99.11; 664 | 99.94; 197 |
| Its storm of 47,394: good, % | 99.989 | 99.96 | 99.98 |
| By the map at 600,000 a second: good, % | 96.4 | 79 | 87 |
| The 5 s after 900,000 a second: good, % | Not measured | 38 | 39 |
| Random entries: good, % | 99.60 | 90.1 | 93.9 |
| Their storm: good, % | 97.8 | 84.5 | 90.7 |

**The run cannot say whether this build is worse.** Even the bare forwarder answered a tenth of its calls late. The machines were a quarter slower and lost twice the time, and each load machine lost 1.5 cores.
By the map, 93% of the failures at the peak were late successes, and the slowest wakes spent 585 of their 677 ms outside any node. But 0.5.0 did not run on these machines, and the changes since the run on 60 were never tried on real ones.

What it does show:

- **A flood can leave the cluster down.** In the 5 s after 900,000 calls a second by the map, 62% still failed, half of them as `route_unavailable`. The tunnels' queues were full, and the ends of the nodes' logs are mostly `LinkLost`. We infer that leases lapsed behind those queues. Sixty machines recovered at once. We did not see when it ended. [A later run](#after-a-jam) repeats it.
- **Sick nodes are the normal state.** Some failed `/readyz` for minutes in an idle cluster, one for lost packets with a delay of 6 ms against its peers' 3. We took the threshold for too fine, [wrongly](#sick-nodes).
- **The balancer now does avoid slow nodes.** The slowest tenth got a third to two thirds of the usual calls, where on 60 machines they had got three quarters and more.
- The load tool judged 1.2 million answers late by the map and 0.5 million at random entries, of 21 million each. It cannot tell the load machines' own tunnels from the nodes'.

**What went wrong in the method.** The first attempt never deployed, as the load tool waited for all 400 nodes to be well at once. Mending that with the machines held took eleven minutes of them.
So the frozen node and the power cut of a zone were not played. `scripts/fleet` also waits for each node to be well after its start, and one that was not had to be stood in for at the meetings.
Next time, play the floor first, and give the machines back if it fails.

## 60 machines again

**The questions.** One machine has no tunnels, and its cores are too noisy to time a tail.

1. Do the changes since `34031771` keep its gains, and have [hurried calls](deadline-rule.md#hurried-calls) ended the late answers with the hop? 0.5.0 takes turns with it.
2. What do a frozen node and a power cut of one zone cost at the peak? Neither has been played with this release.
3. Is the cluster well in the 20 s after a threefold flood? And with three nodes on each machine, which dial about as much as one of 400, how soon is it well after all links have ended at once?

Sixty is the smallest size that has shown the late answers.

The machines and the load were as before, and we held them for 50 minutes. The builds took turns twice, beginning with the new one, and each cell lists its runs in order.
The new build has the product code of `36c913b4`, and a [window for dials](#after-a-jam) that was not kept. The floor now played first, and answered every call in time before all four runs.

| | 0.5.0 | The new build |
|---|---|---|
| Stolen at the peak by the map, % of a core | 13; 33 | 17; 20 |
| The same at random entries | 16; 39 | 13; 20 |
| The floor's wake p99 with no hop, ms | 29; 30 | 38; 32 |
| With one hop | 62; 81 | 40; 130 |
| By the map at the peak: good, % | 99.968; 99.67 | 99.998; 100 |
| Its wake p50, ms | 6.7; 14 | 9.5; 10 |
| Its wake p99, ms | 76; 279 | 91; 91 |
| Its storm of 7,136: good, % | 100; 100 | 100; 100 |
| Twice the peak by the map: good, % | 99.2; 94.2 | 98.5; 99.8 |
| Three times | 91.8; 83.8 | 92.3; 93.9 |
| The 5 s after that | 99.66; 98.8 | 99.82; 99.91 |
| The next 15 s | 100; 99.72 | 100; 100 |
| At random entries: good, % | 100; 99.04 | 99.996; 99.55 |
| Their wake p99, ms | 99; ∞ | 181; 362 |
| Their storm: good, % | 100; 98.1 | 99.4; 98.9 |
| Twice the peak at random entries: good, % | 92.5; 82.2 | 92.5; 93.8 |
| Three times | 64.8; 57.7 | 74.5; 71.0 |
| The 5 s after that | 98.4; 97.8 | 98.4; 97.4 |
| The next 15 s | 99.89; 98.7 | 99.96; 99.92 |
| Late answers of 3.9 million, by the map | 629; 3,119 | 148; 136 |
| At random entries | 100; 6,925 | 1,195; 5,020 |

No answer was wrong, and the audits found every service. The second run of 0.5.0 lost about twice the time of the others, so only the first pair compares fairly.

- **By the map, 99.99% is met in both runs.** The wake p99 is 2.4 and 2.8 times the floor's, where the target is 1.2. In the first pair it is no better than that of 0.5.0, so the earlier gain did not show again.
- **At random entries the new build has the longer tail** in the first pair, and its storm misses 99.9% in both runs.
- **Hurried calls have not ended the late answers.** The first pair still has 12 times those of 0.5.0, for a seventh more successes at three times the peak. A sample of 30 took 1.07 to 1.34 s, and 13 of those were successes. We did not trace their waits.
- **The cluster recovers from the flood at once,** as it did before on 60 machines.

### A frozen node, and a power cut

One run of the new build at the peak. Three load machines went by the map, and three chose random entries, also dead ones.
One node was frozen for 10 s. Then the 20 machines of one zone were cut off, lost their unsynced writes, and started again 19 s later.

| Good calls at the entries with no fault, % | By the map | Random entries |
|---|---|---|
| During the freeze | 100 | 99.998 |
| While the zone was down | 99.95 | 99.65 |
| In the 8 s of its return | 99.993 | 99.93 |

- By the map, calls went to the frozen node for 4 s, and to the dead zone for 4 s. Those failed, which was 0.8% and a third of all calls meanwhile.
- Four in five of the other failures at random entries came in the first 2 s of the power cut.
- **The returning nodes refused a tenth of their calls by the map,** nearly all in 2 s, which cost 7% of all calls then. We infer that they are ready before they can take a full share with cold caches.
- No answer was wrong, and the audit found every service. The load tool reported 37,493 missing and 609 late answers, and no other broken promise. Every call with no answer had entered in the dead zone, and the tool excuses that only for a kill of its own.

### After a jam

The run on 400 machines failed 62% of its calls in the 5 s after a flood. To end all links as that flood did, each of the 60 machines ran three nodes, which took 30,600 calls a second together.
A *jam* lasted 6 s. The first delayed all that a machine sent by 1.2 s, and the second capped each machine at 1 Mbit/s. Each build ran once.

| Good calls in each second after the jam, % | After the delay | Of those 5 s | After the cap | Of those 5 s |
|---|---|---|---|---|
| `36c913b4` | 0, 7, 41, 71, 87 | 41 | 0, 0, 20, 62, 77 | 32 |
| With a window for dials | 0, 25, 54, 72, 89 | 48 | 0, 2, 34, 57, 71 | 33 |
| With links that wait 30 s, and no window | 3, 53, 77, 92, 99 | 65 | 0, 3, 42, 67, 80 | 38 |

The runs' seconds are aligned by the jam's start, to within half a second. That is about the whole gain of the second row.

**The first row repeats the run on 400 machines:** 59% failed, mostly as `route_unavailable`. The logs give the order:

1. Within 3 s of the jam's start, 18,000 of the 32,220 ends of links were lost. On local processes behind one slow queue, four in five ended as TCP had no acknowledgment for 2 s.
2. No link returned during the jam, as an attempt to connect lasts 500 ms. Nearly all returned in the 2 s after it.
3. `route_unavailable` then faded within 2 s, and `overloaded` in 2 s more. After the cap, a few calls in a hundred were late for another 8 s.

**We had guessed wrong that reconnecting keeps the overload going.** The cluster came back by itself each time. So the window, which let a node await only 16 first answers from peers outside its pool, was not kept.
A real flood on 400 machines may still differ, as these jams ended at once.

Links that outlive the jam gain about 1.5 s after the delay, and under one after the cap. That was not kept either: after a real partition, TCP's backoff would then delay the recovery.
Dialling a new session while the old one stays open could have both, and is not built. Leases and the refusals after them take the other 3 s, and we did not trace those.

### Sick nodes

The threshold is not too fine. A delay of 6 ms against the peers' 3 is far below the bound of 19 ms, so that node must have been in a probation, which lasts up to 320 s.
Here, the two runs had 4 and 16 sicknesses, and the second had seven on one machine. Nothing was changed.
