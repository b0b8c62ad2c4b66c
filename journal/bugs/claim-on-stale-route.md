# A paused node claimed keys for a generation that had been replaced

**Found by** the simulator, in 3 of 500 seeds of `hidden-pause`, and then shown on real nodes by a tester. A node was paused with its clock during a deploy, and got new keys at the thaw.
Those kept a failure in the old generation's name. One was kept for the old `key_retention`, and so ran a second time.

**Cause.** A claim stores its generation, retention and credentials. Its fence only stripped the outcome that it carried, and a claim without an outcome had none.

**Fix.** Every claim has the end of its route lease as its fence, and the leader rejects a late one. While the lease lasts, the holder moves the fence on, and claims again after a rejection.
A fix in the holder alone cannot do: the leader closes a dead holder's claim by itself.

**Cost.** A claim without an outcome waits for a check of the clock if its own node leads the ledger. That is one round trip.

**Tests.** The scene `stale_claims` catches `ClaimOnStaleRoute`. The checker now also judges a key's refusal, which was the commonest form. The three seeds are in `seeds_that_once_failed_hold`.

**What went wrong.** The fence made `ConfirmWithoutLease` and `RefuseWhatMayCount` unreachable in their scenarios, so each now plants the old leader too.
The first try planted an endless fence at the holder. That missed the repeat of a claim that carries an outcome, and `RefuseWhatMayCount` went uncaught on main for a quarter of an hour.
