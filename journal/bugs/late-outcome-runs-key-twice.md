# A key ran twice while its first outcome was still on its way

**Found by** an independent tester of [the fix for bursts of outcomes](keyed-burst-loses-results.md). With a `timeout` of 3 s, a `key_retention` of 5 s and answers of 1 MB over
50 Mbit/s, 66 of 100 guests ran twice. Their clients had heard only `undecided`.

**Cause.** An open claim's row is kept for the call's timeout, a lease and the retention. That fix offered an outcome for 30 s, and lengthened only what a key's writes leave in their
shard. So the row expired first, and the key was new. The room that the leader had promised to the outcome ended as early.

**Fix.** The holder adds those 30 s to the timeout in its claim, from which both are counted. Stored entries apply as they did.

**What it does not change.** The tester's case still runs keys twice, 13 s apart and more. No open claim can expire that soon, so those outcomes were recorded, and their 5 s passed
while replays of 1 MB could not cross the links. Retention counts from the recording, whether or not a client has read it. Of 30 keys with small answers behind such a burst, 7 ran twice before the fix, and none after it.

**Cost.** The claim of a holder that has died keeps its row 30 s longer, and its 1 MiB of promised room.

**Test.** `a_claim_is_kept_while_its_outcome_is_on_its_way_however_short_its_retention` in the simulator.
