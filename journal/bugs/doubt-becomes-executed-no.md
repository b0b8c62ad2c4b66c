# A job ran, or a write was made, after an answer that it had not

**Found by** a tester, on two nodes 20 ms apart. One was frozen for 1.1 s, and its wall clock was then 2 s behind. Of 22 delayed sends that got `executed: no`, 17 ran.
Of 18 writes with a time to live that got `shard_unavailable`, 10 were made.

**Cause.** The holder sent each write again in the new term. The new leader could not date it, and said so with `executed: maybe`, since its log might have the first sending.
Two places then lost that doubt. A job's sender made a new problem out of the detail alone, which took `no` from its code. And a guest's error has only the code, which the manual reads as "no write happened".

**Fix.** A problem that comes of another is made by `Problem::recast` or `reworded`, which cannot lower `executed` to `no`. A key-value operation ends with `with_doubt_in_code`, which turns
a doubtful refusal into `outcome_unavailable`. We read every place that makes one problem of another. Two more dropped the field: the words about replicas that a shard waits for, and a refusal that comes after its deadline.
We found no way to bring a doubt to either.

We did not make the field private. That would not have stopped the first mistake, which took only the detail.

**Cost.** While clocks are in dispute, such a write gets `outcome_unavailable`, and such a send `lease_lost`, even if it was sent only once.

**A wrong guess.** The first scenario had three replicas, and never met a dispute: the frozen leader's last reading still counted at the election, and three clocks always have a median.

**Tests.** The scenario `disputed-sends` with the planted bug `DoubtBecomesDenial`, and `no_conversion_turns_a_doubt_into_a_denial`.
