# A job runs again after its success if its shard's leader is cut off

**Found by** a tester. The leader lost both its links for 4 s, and 5 or 6 of 390 jobs did all their work twice. The manual allows that only if a node dies.

**Cause,** by the tester's reading. A holder [repeats its successes](job-repeats-over-broken-link.md) only to the leader that started them, which nobody reaches. The next leader takes the claims for lost.

**Open.** A holder could tell the next leader. That would not help an attempt that ran on the old leader itself. There is no test yet.
