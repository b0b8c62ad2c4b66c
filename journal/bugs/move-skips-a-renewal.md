# A move costs a sublease one renewal, and a slow wake is refused

**Found by** one of 30 fresh seeds of `far-from-outposts`. A wake that took 433 ms was refused as `overloaded`. Nothing ran, and no promise was broken.

**Cause.** A guest must start within what was left of the sublease when it got its cell. That is usually 670 ms or more. A renewal that brings nothing is repeated only
after 300 ms, which leaves 370 ms. Moves caused that in each of six seeds, in three ways.

| We tried, each on top of the last | Seeds in which a call had under 500 ms to start |
|---|---|
| A replica that must first read the route answers afterwards | 6 of 24 |
| A holder that knows no replica to serve the new group asks one anyway | 5 of 100 |
| It then asks again on each tick | 1 of 100, where the replica left the shard as it was asked |

**Still open.** We kept none of these, as they are three rules for one cause. The simpler way is to ask again after a round trip and a tick.
A fixed 350 ms did much the same, and made slow networks [send more](../quiet-network.md#figures), so it needs the counts on large clusters again.

**Later.** The scenario passed 300 seeds of 0.4.0 and 400 of a later build, so the refusal is much rarer than one in 30. The cause is unchanged.
Another fix to try needs no timer: ask again once the replica has echoed the renewal's envelope with no grant, which a slow network does not bring about.
