# With slow disks, a join or a removal ended running calls

**Found by** an independent audit of the protocols. With syncs of 120 to 150 ms and no fault, about 12 of 600 calls of one second got
`lease_lost` when a node joined and another left.

**Cause.** A released leader renews nothing, and its heir renews only after the handover's checkpoint, two votes and its first entry. Those
syncs, each behind other groups' writes, took longer than a lease. Route leases and claims ran out.

**Fix.** A holder whose lease or claim runs short asks the heir's replicas whether their logs have begun (`lease/interim.rs`). If a quorum's
have not, it counts a lease from its question. The heir's leaders wait a lease from the first commit, and no longer from the replica's start.
Only the first entry's own sync is left without renewals, as in any election.

Letting the released leader renew was rejected: its group closes, and it cannot know that the heir has not begun.

That left the outcomes of calls with keys which waited over 2 s for a moving ledger. [Their fence is now renewed](keyed-burst-loses-results.md) too.

**Cost.** After a move, changes are acknowledged later by the time of the heir's election. A lease that runs short in a group that has ever
moved costs a small message to each replica on each tick.

**Tests.** `running_calls_outlast_a_handover_on_slow_disks` and `calls_with_keys_keep_their_claims_over_a_handover_on_slow_disks` in the
simulator. The scenario `cut-off-heir` shows that no lease is prolonged for too long, and catches the planted `InterimWithoutQuorum` and `NeverBegun`.
