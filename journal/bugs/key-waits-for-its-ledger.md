# A call with a key waited out its whole deadline for a ledger that it could not hear

**Found by** an independent tester who checked clients' records against the promises.

**How it showed.** With one link cut, some keyed calls sat for 12 s, neither run nor refused. Any other node would have run them at once.

**Cause.** A claim, and a duplicate's look at its key, had no bound but the deadline.

**Fix.** Both end as `outcome_unavailable` once the holder has heard no leader of the ledger for 20 ticks in a row. It counts ticks, so that a node that thaws does not give
up at once. A ledger that is heard and only slow is still waited for: giving up on a claim that then commits would use up the key.

**Cost.** A keyed call no longer outwaits an election that takes over 2 s. Its client sends it again.

**Test.** The scenario `unheard-ledger`.
