# A late pre-vote counted toward the next term

**Found by** an independent audit, in reading the protocols.

**How it showed.** In a unit test only. A roll call's fence relies on a quorum having entered the term before any candidate's.

**Cause.** The `raft` crate counts a granted pre-vote of the candidate's present term, which was meant for its last candidacy. So a
candidate could stand two terms ahead of its voters.

**Fix.** A grant is dropped unless it is for exactly the next term.

**Cost.** None.

**Test.** `a_late_pre_vote_does_not_count_toward_the_next_term`.
