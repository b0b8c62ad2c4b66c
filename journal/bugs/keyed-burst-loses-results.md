# A burst of large outcomes recorded finished calls as `lease_lost`

**Found by** an independent audit of the core. Three nodes on 100 Mbit/s got 60 calls with keys, each with an answer of 1 MB. Every guest ran to its end and no
node failed, yet about half of the keys were `lease_lost` for good. [The pause of a move](slow-syncs-move-cuts-calls.md) did the same on slow disks.

**Cause.** A result was fenced once, by the end of its route lease as the guest finished. It then queued for more than those 2 s, although the lease was being
renewed all the while. And after 4 s the holder gave up the result and its claim, so that the ledger said "the call's holder fell silent" of a node that never had.

**Fix.** While the lease lasts without a break, the holder moves the fence on. It tells the ledger's leader in a small message on the control lane, which overtakes the
result, and any later leader gets the newest fence with the result. That is offered for up to 30 s, and an outpost keeps its sublease meanwhile. The client is still told
`undecided` after 4 s, and gets the outcome when it asks again.

The first version still stopped work after the response when its success had not been confirmed for 4 s. That work now goes on while the result is offered.

The simulator's check of leases took a result's lease as it stood when the guest ended. It now follows a keyed result's lease until that result reaches the ledger,
as the promise says, and stops at the first gap.

A developer who had not written that check found it right, and planted five bugs. The ledger ignored the fence, or the claim as well; the first fence or a later one was 2 s too long; the fence moved over a gap.
Only the last was caught, in 8 seeds of `held-outcome`, and none of the others in 12 of `paused-holder` or 60 random ones. The fault was the scenario's: its repeat closed the claim before the late result came.
It now also lets a result arrive just after its lease, and the checker catches all five in every seed tried.

**Second fix.** An outcome that took over 30 s was still lost. We had thought that a longer offer needs a log entry which prolongs the claim. But the claim's row already lasts for the key's
retention beyond those 30 s, and after that no client may repeat the key. So the offer now lasts as long as the row. The room that was promised on the disks ends earlier, as it does at any election.
A node that stops or leaves waits only 30 s for such an offer, or a dead ledger would hold up its drain for an hour.

**Cost.** A few small messages a second for each result that is late. A stop waits for such results too. What a key's writes leave in their shard is kept 26 s longer.

**Tests.** `outcomes_that_queue_on_their_way_to_the_ledger_are_recorded` and `calls_with_keys_keep_their_claims_over_a_handover_on_slow_disks` in the simulator, and its
scenario `held-outcome`, where the checker catches the planted `RefenceWithoutLease`. `work_after_the_response_goes_on_while_its_outcome_is_on_its_way` shows the later work.
`an_outcome_is_recorded_however_long_it_is_on_its_way` holds one up for 45 s.
