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

- **A flood can leave the cluster down.** In the 5 s after 900,000 calls a second by the map, 62% still failed, half of them as `route_unavailable`. The tunnels' queues were full, and the ends of the nodes' logs are mostly `LinkLost`. We infer that leases lapsed behind those queues. Sixty machines recovered at once. It is not traced, and we did not see when it ended.
- **Sick nodes are the normal state.** Some failed `/readyz` for minutes in an idle cluster, one for lost packets with a delay of 6 ms against its peers' 3. That threshold may be too fine.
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
