# A move kept a replica whose disk hung, or only one that was down

**Found by** a tester of [the rule that each move keeps a replica](slow-syncs-growth-refuses-calls.md). The first is a regression of that rule.

**How it showed.** Three members were drained for two new ones. If one of the three had a hung disk, a drain never ended, and with a full one, calls with keys were refused for 2.5 s.
And where the only replica that stayed was down, a move on disks with 90 ms for a sync refused about 4 calls.

**Cause.** The kept replica took the place of a new one, so a successor of two needed it for its quorum. Nobody asked whether it had room. And a silent replica counted as kept.

**Fix.** The kept replica answers and has room if any has, and the new replicas alone are a quorum. If that fails with it in the place of a new one, it is added beside them. If that fails too, none is kept.

**Wrong guess.** We first kept none if all lacked room. A tester's drain of three full disks then had calls refused, with 130 ms for a sync.

**Open.** With one of three members dead and two new ones, every successor with a kept replica would need it. So none is kept, and slow syncs refuse a few calls.

**Passed over.** Giving such a move up when the kept disk hangs, which is one more rule, and would have left a successor that depends on a leaving node's link.

**Cost.** None more: such a move had two steps already.

**Tests.** `a_replica_that_is_kept_for_a_move_has_room_and_no_quorum_needs_it`, `a_replica_without_room_is_kept_in_a_move_if_none_has_any` and `a_silent_replica_does_not_count_as_kept_in_a_move`.
