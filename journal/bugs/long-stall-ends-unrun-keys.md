# A long stall ended unrun keys as `lease_lost`

**Found by** an independent audit of the fix for slow claims. After a disk stall of 13 s, keys that never ran said `executed: maybe`. Before that fix they were refused with `executed: no`.

**Cause.** The holder offered the withdrawal of its claim for only 4 s. The claim committed later, and stayed open. Reading found two more ways to an open claim:
a new leader refused the repeat of a claim that its predecessor had committed, and a withdrawal overtook a claim that waited at the leader for its tenant's standing.

**Fix.** Word that a guest never ran is offered for an hour, outside the table of calls (`call/parked.rs`). A refusal of an ask that may have been sent twice is followed by a
withdrawal. A withdrawal ends a claim that still waits at the leader.

**Cost.** One more entry for a claim that is refused after 400 ms or after a change of leader. A stop still waits only 4 s for a withdrawal.

**Tests.** Those in the simulator's `scenarios/claims/tests.rs`, and `a_claim_that_waits_does_not_follow_its_withdrawal_into_the_log`.
