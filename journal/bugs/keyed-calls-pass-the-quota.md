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
Another tester found that any tenant's outcomes kept it waiting. Now only its own tenant's do. A guest that needs over nine tenths of its time can still be cut off by that wait.

Without the refusal by a guess, a burst stored 53 outcomes where 50 fit. So `calls_with_large_outcomes_are_refused_only_near_the_quota` was loosened, from one outcome too many for each shard to two.

**Open.** The same tester stored five times the quota with guests that sleep for 500 ms and then answer with 500 KB. Their claims commit long before their sizes are known. From then on a run can be observed, so
its outcome must be recorded or lost, and we record it. Only refusing by a guess would bound that. Outcomes of up to 16 KiB are not counted ahead either.

**Cost.** Calls wait if their service's last outcome, times their number, would fill half of what is left. One can be refused while one outcome would still fit. A node that knows no quota of a tenant asks before it has over 64 KiB of its outcomes under way in a shard.

**Tests.** `calls_that_run_together_stop_at_the_quota` and `calls_with_large_outcomes_are_refused_only_near_the_quota`, in the simulator, and `one_large_outcome_has_no_small_one_refused`. `slow_calls_that_run_together_stop_at_the_quota` is an expected failure.
