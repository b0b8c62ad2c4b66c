# A name's next owner got the last one's outcomes, and a recovery let stopped tenants run

**Found by** the audit and by a tester of keys, on real nodes, in four ways.

| How it showed | Cause | Fix |
|---|---|---|
| A replica that was catching up replayed them | Its rows were from before the erasure | A route has its [ownership](../ownership.md), and the holder takes no record from below the floor |
| After a recovery they were replayed for 6 to 20 s | The ledger did not read the standing | It takes such a record for absent |
| After a recovery, deleted and suspended services answered calls | The tenant's shard told the others again, four tenants at a time, while they served | A recovered shard first asks for all standings |
| A thawed node claimed keys after the erasure | A claim was good until its call's deadline | A claim or a key-value write from below the floor is rejected |

**Cost.** A claim reads one more row, a replay two, and a route that is not cached one. A recovered or restored shard serves a moment later, or 3 s later if another is down. The tenants of a shard that stays down
cannot run in a recovered one.

**Tests.** `what_a_recovery_has_brought_back_is_absent_before_it_is_erased` and `a_late_claim_or_write_of_the_last_owners_leaves_nothing`. The scenario `recovered-outcomes` catches `ReplayByName`.
`recovered-tenants` now calls during the recovery, and catches `ServeWithoutStandings`.
