# A call with a key gets `deadline_exceeded` before its deadline

**Found by** an independent audit of the core. With a `timeout` of 200 ms, a guest that needs 165 ms always succeeded without a key. With one it always failed after 153 ms, for good.

**Cause.** The guest is stopped 50 ms early, or by a quarter of a shorter time, so that its timeout can be recorded by the deadline. No page said so.

**What was tried.** First the guest ran until the deadline, and the recording had the 20 ms for which an entry waits beyond it. Then an entry with a fast clock gave up a call of 2 s before
its timeout was recorded, and said `outcome_unavailable` with no fault. The scenario `resize` showed it. The entry cannot wait much longer, as it must answer within 50 ms of the deadline.
Then the margin was only what clocks may differ by, a thirty-second of the time. That cured the audit's case, but one of 24 seeds of `resize` still had an `undecided` answer, to a duplicate
of a call that ended near its deadline. Its cause was not traced. Both were undone.

**Fix.** The margin is now measured (`call/keyed/margin.rs`). The holder waits 30 ms past the deadline for an outcome that came just before it, and the entry 35 ms, within the 50 ms that are promised.
The guest loses only what is needed beyond that: twice the mean time of the node's recent commits, plus the time that its fastest peer's clock gains over the call's `timeout`. That is nothing on healthy machines, and never more than before.

- The two earlier tries had failed on the simulator's clocks, which differ by up to 2%. A margin of 2% of every timeout would take 50 ms from any guest with a `timeout` of 4 s, on clocks that agree to 0.01%. So the gain is measured from each peer's stamps.
- The entry could instead tell the holder when its time is up. That needs a new message, and does not help a duplicate that waits at a third node, which is the likely cause of the one `undecided` above. Duplicates now wait 30 ms longer too.
- A peak in place of the mean would let one slow sync fail the next calls for good. With the mean, a sudden slow commit costs one `undecided`, and the repeat gets the outcome.
- Refusals still come 70 ms before the deadline, as they must be recorded before it.

**Cost.** A call with a key whose holder is frozen gets its `undecided` 15 ms later than before.

**Tests.** `a_guest_with_a_key_has_all_of_its_time` and `a_timeout_is_recorded_in_time_on_slow_disks_and_drifting_clocks`, in the simulator. The first replaces a test that held the old limit.
