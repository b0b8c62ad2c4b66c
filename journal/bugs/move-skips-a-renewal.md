# A move costs a sublease one renewal, and a slow wake is refused

**Found by** one of 30 fresh seeds of `far-from-outposts`. A wake that took 433 ms was refused as `overloaded`. Nothing ran, and no promise was broken.

**Cause.** A guest must start within what was left of the sublease when it got its cell. That is usually 670 ms or more. A renewal that brings nothing is repeated only
after 300 ms, which leaves 370 ms. Moves caused that in each of six seeds, in three ways.

| We tried, each on top of the last | Seeds in which a call had under 500 ms to start |
|---|---|
| A replica that must first read the route answers afterwards | 6 of 24 |
| A holder that knows no replica to serve the new group asks one anyway | 5 of 100 |
| It then asks again on each tick | 1 of 100, where the replica left the shard as it was asked |

**Fix.** Every renewal gets an answer. A replica that must read the route answers afterwards, and one that has no lease declines. A holder that is declined, or knows nobody to ask, asks all on its next tick.
A slow network brings neither about. A shorter timer would have made those [send more](../quiet-network.md#figures).

**Not shown.** The scenario had passed 700 seeds before this change, so no test fails without it.
