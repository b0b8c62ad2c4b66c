# A key ran twice while its first outcome was still on its way

**Found by** an independent tester of [the fix for bursts of outcomes](keyed-burst-loses-results.md). With a `timeout` of 3 s, a `key_retention` of 5 s and answers of 1 MB over
50 Mbit/s, 66 of 100 guests ran twice. Their clients had heard only `undecided`.

**Cause.** An open claim's row is kept for the call's timeout, a lease and the retention. That fix offered an outcome for 30 s, and lengthened only what a key's writes leave in their
shard. So the row expired first, and the key was new. The room that the leader had promised to the outcome ended as early.

**Fix.** The holder adds those 30 s to the timeout in its claim, from which both are counted. Stored entries apply as they did.

Of 30 keys with small answers behind such a burst, 7 ran twice before the fix, and none after it.

**Still open.** The tester's case can still run a key twice, after its retention. That counts from the recording, whether or not a client has read it. Asking each ledger's own leader
showed this for all 17 keys that ran twice in eight runs: each had been recorded over 5 s before its second run. Two things kept its client from the outcome:

- Replays [starved each other](replays-collapse.md). That is fixed. Three runs before that fix had 3, 13 and 2 such keys, and eight after it had 6, 2 and otherwise none.
- The burst itself fills the lane to the log for longer than the retention, and each answer of the ledger waits in that lane. This is open.

To keep an outcome while somebody asks for it would take a new log entry for each such ask. To let answers overtake the burst would take a lane that tenants share fairly. Neither was tried.

**Cost.** The claim of a holder that has died keeps its row 30 s longer, and its 1 MiB of promised room.

**Tests.** `a_claim_is_kept_while_its_outcome_is_on_its_way_however_short_its_retention` in the simulator.
`a_client_that_repeats_all_along_gets_an_outcome_before_it_expires` is expected to fail.
