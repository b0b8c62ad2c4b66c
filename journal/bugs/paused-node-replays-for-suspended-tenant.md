# A paused node replayed a suspended tenant's outcomes

**Found by** a tester, on real nodes: 10 of 10 repeats at the thaw. The same node gave 429 for a quota that had been lifted.

**Cause.** A replay counted as final, and a refusal as true on any route, so neither waited for a check of the clock. But only the holder's route knows of a suspension, and a share of a quota is a lease.

**Fix.** Both wait for the check as a result does. After a pause a replay becomes `undecided`, and the 429 becomes `route_unavailable`.
A claim that carries a 429 has a fence of only 100 ms, and after a pause its key stays new.

**Cost.** A local 429 waits for a round trip. A ledger's answer mostly brings the check along.

**Tests.** The scene `stale_replays` of `hidden-pause` catches `UncheckedReplay`. `lifted_quota` covers the 429.
