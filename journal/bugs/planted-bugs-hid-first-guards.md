# Planted bugs switched off a second guard, so nothing tested the first

**Found by** an independent reader of the tests' history. `TrustStalePeers`, `HostCallWithoutLease` and `ReadyWhenRemoved` had stopped being caught when later guards came to cover them.
They were then made to switch those off too. We took the second switches out: the first two bugs then passed their scenarios, and the third was reported as a removal that never ends.

**Fix.** `TrustStalePeers` switches off its own guard alone. In `stale-peer`, the wiped node now goes on to hear nodes that serve, while it still gets no map.

**Still so.** `HostCallWithoutLease` keeps both switches. We tried cutting a node off amid many guests' requests, a write after the response, and a request after the response
as the node freezes. None was caught in 30 to 50 seeds. As we read it, the simulated node takes the request and stops the guest in the same instant, before anything leaves it.
So no test shows what the first guard does alone.

**Test.** `every_planted_bug_is_caught`.
