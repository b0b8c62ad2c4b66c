# The peak on real machines

## The questions

**On 60 machines: does the rig predict them?** `busy-machines` was tuned on the figures of 0.5.0, so it has proved nothing yet. For refusing by the deadline and avoiding slow nodes, it predicts:

1. By the map, a wake p99 of 0.34 to 1.18 times that of 0.5.0, depending on whether a few machines are weak or all are busy.
2. With the hop at twice the peak, fewer failures than 0.5.0, but still 9% to 25%.

One machine cannot check that, as the rig's tunnel and stolen time are the very things in doubt. Three nodes also share packets where 60 do not.

**On 400, if those agree: are the brief's targets met?** The brief names that size, and 60 machines have behaved differently from 400 before.

## 60 machines

Sixty two-core machines in three zones, and six load machines of six cores, by `scripts/fleet`: 300,000 services and 45,000 calls a second. The builds took turns three times, and each cell lists its runs in order.
The new build is `34031771`, which has the deadline rule and the balancer's choice, and not the later changes. Both had the same load tool, which imitates the new balancer, and the same guests. Hosts stole 12% to 34% of a core from each machine at the peak of the first two pairs.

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
