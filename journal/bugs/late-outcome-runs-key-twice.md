# A key ran twice while its first outcome was still on its way

**Found by** an independent audit of [the fix for bursts of outcomes](keyed-burst-loses-results.md). With a `timeout` of 3 s, a `key_retention` of 5 s and answers of 1 MB over
50 Mbit/s, 66 of 100 guests ran twice. Their clients had heard only `undecided`.

**Cause.** An open claim's row is kept for the call's timeout, a lease and the retention. That fix offered an outcome for 30 s, and lengthened only what a key's writes leave in their
shard. So the row expired first, and the key was new. The room that the leader had promised to the outcome ended as early.

**Fix.** The holder adds those 30 s to the timeout in its claim, from which both are counted. Stored entries apply as they did.

Of 30 keys with small answers behind such a burst, 7 ran twice before the fix, and none after it.

**A second cause.** The audit's case still ran a key twice, after its retention. That counts from the recording, whether or not a client has read it. Asking each ledger's own leader
showed this for all 17 keys that ran twice in eight runs: each had been recorded over 5 s before its second run. Two things kept its client from the outcome:

- Replays [starved each other](replays-collapse.md). That is fixed. Three runs before that fix had 3, 13 and 2 such keys, and eight after it had 6, 2 and otherwise none.
- The burst itself fills the lane to the log for longer than the retention, and each answer of the ledger waits in that lane.

To keep an outcome while somebody asks for it would take a new log entry for each such ask. To let answers overtake the burst would take a lane that tenants share fairly. Neither was tried.

**Its fix.** A record is kept for at least its service's timeout and a minute, and an `undecided` answer says for how long its key may be sent again. No floor is enough without
that bound, as a cut can outlast any retention. The holder puts the longer time in its claim, so stored entries again apply as they did. Counting from the call's own deadline
would free a record sooner, but needs a new field in each.

The floor is a bound, which scripted scenarios and three of four random runs go without. Otherwise no key would expire within a run. We first made only the minute a bound.
That left the timeout as a floor, and scenarios with a short retention had to shorten their timeouts too.

**Cost.** The claim of a holder that has died keeps its row 30 s longer, and its 1 MiB of promised room. With the default timeout, no outcome frees its room within 90 s.

**Tests.** `a_claim_is_kept_while_its_outcome_is_on_its_way_however_short_its_retention` and `a_client_that_repeats_all_along_gets_an_outcome_before_it_expires` in the simulator.
`a_key_is_new_again_only_a_minute_after_its_deadline_however_short_its_retention` on a real node.
