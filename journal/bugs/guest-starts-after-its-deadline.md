# A guest started after its entry had answered that the time was up

**Found by** fresh seeds of `given-up` (3 of 33) and `late-peers` (1 of 26), as `RanAbandoned`.

**How it showed.** On a network with 200 ms each way, a call with 500 ms met a slow wake. Its guest started 145 ms after its client had got `deadline_exceeded`. It had no effect, but was logged and billed.

**Cause.** An entry sends no word when a deadline passes, as the holder keeps to that by itself. But the holder's deadline cannot count the quickest transit, and its clock may run slower.

**Fix.** A forwarded call without a key must start by its earliest deadline, which counts from the entry's bound on the holder's clock. It has the entry's 20 ms of grace, or more for the drift of an old stamp.

**Wrong guesses.** That a frozen holder, or one slow lane, would show it. A holder already counts any transit beyond the quickest.

**Cost.** The bound is early by the transit of the holder's last stamp, and by 3% of the timeout. So a guest whose wake ends that near its deadline is refused, where a quick one could have succeeded.
A seed of `late-peers` showed one at 592 ms of 600. A holder cannot know the time better, so it either refuses some of those or starts some too late.
That scenario first excused any refusal after 400 ms. With 150 ms each way, a guest that starts after 450 ms cannot answer in time anyway, so the cost is only the 3%. It now excuses those after 570 ms.

**A sibling,** from the random seed 43003084. A holder cannot date a call before its machine's boot, so one that had waited 9 s at a frozen entry seemed 2 s old, and its guest started after its timeout of 3 s.
The time by which it must start now leaves out the part before the boot: `a_holder_that_has_booted_since_a_call_came_starts_it_only_within_its_timeout`.
That left calls with keys, as the fix's tester showed: 12 of 30 guests started 4 s late and sent a request, after `outcome_unavailable`. That part now comes off the call's own time, which covers both kinds.

**Test.** `no_slow_wake_starts_a_guest_after_its_entry_has_answered_that_the_time_is_up`. The cost is `no_call_is_refused_once_its_guest_is_awake`, which is expected to fail.
