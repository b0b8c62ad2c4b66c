# Planted bugs switched off a second guard, so nothing tested the first

**Found by** an independent reader of the tests' history. `TrustStalePeers`, `HostCallWithoutLease` and `ReadyWhenRemoved` had stopped being caught when later guards came to cover them.
They were then made to switch those off too. We took the second switches out: the first two bugs then passed their scenarios, and the third was reported as a removal that never ends.

**Fix.** `TrustStalePeers` switches off its own guard alone. In `stale-peer`, the wiped node now goes on to hear nodes that serve, while it still gets no map.

So does `HostCallWithoutLease`. Without its guard, a thawed node hands a guest's request to the driver, and calls it off in the same turn. The simulated
driver always heard of the abort in time, which the real one need not. The checker now judges the request as the core hands it over.

**What failed.** For that bug we first tried other faults: cutting a node off amid many guests' requests, a write after the response, and a request after the response
as the node freezes. None was caught in 30 to 50 seeds, since the checker was what missed it.

**Test.** `every_planted_bug_is_caught`.
