# The peak on real machines

## The questions

**On 60 machines: does the rig predict them?** `busy-machines` was tuned on the figures of 0.5.0, so it has proved nothing yet. For refusing by the deadline and avoiding slow nodes, it predicts:

1. By the map, a wake p99 of 0.34 to 1.18 times that of 0.5.0, depending on whether a few machines are weak or all are busy.
2. With the hop at twice the peak, fewer failures than 0.5.0, but still 9% to 25%.

One machine cannot check that, as the rig's tunnel and stolen time are the very things in doubt. Three nodes also share packets where 60 do not.

**On 400, if those agree: are the brief's targets met?** The brief names that size, and 60 machines have behaved differently from 400 before.
