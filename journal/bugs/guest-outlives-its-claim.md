# A guest whose key was recorded as lost kept its connections

**Found by** a tester, on real nodes. A holder was cut off from a ledger for 2 s. One guest kept a connection for 27 s more, and another's upload was completed 10 s after the report.

**Cause.** Only a guest's next effect noticed that its claim had ended. The same held for the claim of a tick.

**Fix.** Each tick stops the guests whose keys' claims have ended, and gives up the firings whose ticks' claims have.

**Cost.** A guest with a key that only computes or sleeps is lost if its ledger has no leader for 2 s. Before, a new leader could still record its result.

**Tests.** The scene `lose_idle_guests` of `given-up` catches `OutliveClaim` and `OutliveTick`. It first took the next leader's own firings for survivors.
