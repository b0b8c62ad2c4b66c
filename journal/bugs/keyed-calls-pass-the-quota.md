# Calls with keys that ran together passed the storage quota many times over (partly open)

**Found by** an independent audit that tried the known issues.

**How it showed.** 100 calls at once stored 50 MB under a quota of 10 MB. In the simulator, 30 stored 5.6 MB under 1 MB.

**Cause.** Only a claim can be refused, and it counted as nothing. All claims of a burst passed before the first outcome was stored.

**Fix.** A large outcome's size is mostly known at its claim: a tentative run has ended by then, or its service's last run on that node had one. The claim now says that size, and the leader
counts it until the outcome is stored or the claim dies (`shard/leader/outcomes.rs`). While those bytes would use up the shard's portion, further such claims wait for up to 1 s. Then one whose size is known is refused, undecided,
if the shard's equal part of what is left is taken by such outcomes. They have a line of their own, as the running calls' writes must not wait behind them. A replay still goes through.
Calls with small outcomes never wait for this, which was the fault of [counting each call as 1 MiB](storage-quota-per-shard.md).

**What failed.** One claim at a time in each shard still stored 7 outcomes where 5 fit. So did refusing one that does not fit, as growth is reported in steps of 64 KiB. A claim that has waited now needs room for two.

**A regression.** At first a claim was also refused by its service's last size. A tester showed that one answer of 900 KB then had 37 of 60 small calls refused, at 5% of the quota.
Such a guess now refuses nothing, and makes a claim wait only while outcomes keep coming, or for 200 ms.
The same tester had calls wait for half of their time, start, and be cut off. A claim whose guest has yet to end now waits for a tenth at most.
Another tester found that any tenant's outcomes kept it waiting. Now only its own tenant's do.
That still cut off 14 of 40 guests that needed 98% of their time. So no guess is made if the service's last run took over half of the time that is left: outcomes that slow would not come within the wait anyway.

Without the refusal by a guess, a burst stored 53 outcomes where 50 fit. Near the quota, a service with large outcomes therefore no longer claims first. Its guest starts tentatively, like any other, and a quick one's claim has the true size.
`calls_with_large_outcomes_are_refused_only_near_the_quota`, which had been loosened to two outcomes too many for each shard, allows one again.

**Open.** The same tester stored five times the quota with guests that sleep for 500 ms and then answer with 500 KB. Their claims commit long before their sizes are known. From then on a run can be observed, so
its outcome must be recorded or lost, and we record it. Outcomes of up to 16 KiB are not counted ahead either.

Until they end, such calls look just like ones with small answers. So a bound needs one of these, and we judged each worse than an excess that expires with its keys:

| Way | Price |
|---|---|
| Refuse the claim by a guess, or count it as 1 MiB | Tried twice. Calls that fit are refused far from the quota. |
| Record a failure in place of an outcome that does not fit | The result of a guest that has acted is lost for good. |
| Make the key new again, if the guest has not acted | Its log lines and usage have left the node, so two runs could be observed. |
| Near the quota, claim only at the guest's first effect or at its end | Not tried. It bounds no guest that acts. Log lines wait for the end or are dropped, and each duplicate runs in full. |

A slow guest can also still be cut off by the wait, if it needs over nine tenths of its time and its service's last run was quick, with a large outcome.

**Cost.** Calls wait if their service's last outcome, times their number, would fill half of what is left. One can be refused while one outcome would still fit. Near the quota, a repeat can run a guest with a large outcome tentatively before it is replayed. A node that knows no quota of a tenant asks before it has over 64 KiB of its outcomes under way in a shard.

**Tests.** `calls_that_run_together_stop_at_the_quota` and `calls_with_large_outcomes_are_refused_only_near_the_quota`, in the simulator, `one_large_outcome_has_no_small_one_refused` and `a_guest_that_needs_nearly_all_of_its_time_does_not_wait_for_room`.
`slow_calls_that_run_together_stop_at_the_quota` and `a_slow_guest_after_a_quick_one_does_not_wait_for_room` are expected failures.
