# A call with a key waited out its whole deadline for a ledger that it could not hear

**Found by** an independent audit that checked clients' records against the promises.

**How it showed.** With one link cut, some keyed calls sat for 12 s, neither run nor refused. Any other node would have run them at once.

**Cause.** A claim, and a duplicate's look at its key, had no bound but the deadline.

**Fix.** Both end as `outcome_unavailable` once the holder has heard no leader of the ledger for 20 ticks in a row, or has had no answer for 35. It counts
ticks, so that a node that thaws does not give up at once. The claim may still commit, so the holder withdraws it, by a `Finish` whose outcome is `undecided`.
That deletes the open claim, and the key is new. No released build proposed such a `Finish`, so stored entries apply as they did.

**What failed.** The first fix went on waiting for a leader that was heard and did not commit, because a withdrawal then recorded a refusal, which used up the key.
A bound as short as the 500 ms for a route would fail calls in every election, and while a leader with a slow disk hands over.

**Cost.** A keyed call no longer outwaits an election that takes over 2 s, or a commit that takes over 3.5 s. Its client sends it again.

**Tests.** The scenario `unheard-ledger`, and `a_key_waits_for_no_leader_that_is_heard_and_does_not_commit`.
