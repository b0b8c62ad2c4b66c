# A leap took a pause from calls that came after it, and gave it to calls that came before

**Found by** a tester, on real nodes. Calls that arrived just after a thaw got `deadline_exceeded` after 0.2 s of 1 s. A call whose body was on its way ran 15 s late, and overwrote a later call's value.

**Cause.** A leap moved the clock past all deadlines in the core. But it was also added to the arrival of calls that were still in the edge.

**Fix.** The node remembers its leaps (`peers/leaps.rs`). Whatever arrived between the last check and a leap has an age in doubt:

- It counts from the earliest that it can have come. So does the expiry of a change.
- Before its dispatch, the doubt is that of a request which lay unread, and a long one gets the call refused.
- Later it is stopped at that earliest deadline, as `lease_lost`.

**Cost.** A call that arrives in the moment between a thaw and its leap can be refused, where it would have run.

**Tests.** The scenes in `hidden_pause/ages.rs` catch `LeapSparesEdge` and `LeapTimesOut`.
