# The checkers excused too much, and random seeds left everyday calls out

**Found by** a review of the tests.

**How it showed.** CI was green on a build with many bugs.

| Was | Is |
|---|---|
| Any fault of a call's entry excused any delay | Only its overlap with the call, and the stated time to catch up. A freeze excuses no broken connection. |
| A guest could start a lease after its caller's answer | Only for an undecided key, or while its holder cannot have read that the call was given up |
| CI allowed real nodes 5 s, also for stale results | 10 ms, and what the kernel counted of the entry's waits for a processor. A freeze accuses only while its processes were seen to be stopped. |
| Simulated clients called as only keys and firings do | They call through a model of the edge, with declined requests and announced or streamed responses |
| Streams, connections, domains, suspensions, deletions and switches ran only in scripts | Random seeds draw them beside all faults |
| Two planted bugs also switched off the guard before them, which a checker could catch in their place | A catch counts only if that guard alone does not cause it in the same seed |
| Four scenarios never set `trust_clock`, as each pauses a clock once | One seed in seven does again, with a freeze for the pause |

**Found with it.** [A brief freeze starts a call that was given up](thawed-holder-starts-given-up-call.md).

**Two scenarios were wrong.**

- `drain-and-remove` failed in about one seed of 400. A guest sleeps for 1.5 s, the model's slowest wake takes 0.5 s, and the timeout was 2 s. It now covers both and the drift of clocks.
- `wake-storm` failed in about one seed of 40, where 1.1% of the refusals took over 10 ms. Those calls had waited up to 30 ms at their entry's gate during a trial, which the promises allow, and their holders refused at once.
  Now no holder may take 10 ms, no refusal 120 ms, and 95% must take at most 10 ms in all. That share was 99%.

**A second reader** agreed on `drain-and-remove`: no system could pass it, and no limit on the drain changed. The new `wake-storm` is stricter on holders, but less strict on how many calls may wait at the gate.
That is **open**. The limit of 99% was tried again for all calls after the storm's first 120 ms, and seed 0 failed it with 11 ms. The gate is as in 0.4.0, where a seed failed that limit too. A surge begins a trial, whose window is full of calls that wait for reads, and that lasts for a round of 25 ms or more.
Ending it at the first quick result would also end it in a real flood, so we did not change the gate. `nearly_all_refusals_are_quick_from_the_start_of_a_storm` has the old limit, and is expected to fail.

**Tests.** The unit tests of `check`, `calls_that_outlast_their_deadlines_are_answered_in_time_also_beside_a_freeze_and_a_cut`, and `planted_bugs_are_caught_by_chance`.
