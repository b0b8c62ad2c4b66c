# A jump of the clock barred hours in which nothing had fired

**Found by** an independent audit of clocks. After 17 days of a daily job, the clock went six hours ahead and came back. No
schedule fired for six hours.

**Cause.** A shard keeps 16 stretches in which it has fired, and closed the narrowest gap first. So its oldest wide pauses stayed
for ever, and the gap that had just been jumped was closed at once.

**Fix.** The new command `ClaimDue` closes gaps of up to a minute first, and then the one that is narrowest for its distance from
the present. Stored claims apply as they did.

**Not chosen.** Closing the oldest gap first: 16 firings in the wrong future would close the jump.

**Cost.** None.

**Tests.** `a_jump_stays_open_however_long_the_pauses_before_it_were`.
