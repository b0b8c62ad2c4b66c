# On slow disks, a move that keeps no replica refuses calls

**Found by** an independent audit of members and schedules.

**How it showed.** Five nodes grew to ten, with syncs of 200 to 400 ms. Of about 6,000 calls, 7 to 34 got `route_unavailable` after 500 ms, unrun. At 120 ms none did.

**Cause.** Only a replica that stays inherits a lease. If none stays, the heir's first lease takes a write of the map, an election and an entry, which is longer than a call waits for a holder.

**Fix.** Such a move is planned as two. The first keeps one replica that answers, in the place of the new one that shares its machine or its zone.

**What failed.** That alone left a refusal in one or two of eight seeds. Each node takes a new map up only once it has stored it, so the entry and the one replica that stayed could be over 500 ms apart,
and name different groups. An entry that finds no holder now also takes one that offers its shard's parent or successor. Waiting longer would have broken the promised 500 ms.

**Cost.** One more handover for such a move, and no more copies. For a moment one node takes all of the shard's calls.

**Open.** A move to a single new replica has no place for one that stays, as none is kept [that a quorum would need](move-keeps-a-hung-disk.md). `no_call_is_refused_at_a_move_to_a_single_new_replica` is expected to fail.
A tester of the record also saw one in ten calls with keys get `outcome_unavailable` in ordinary moves, with syncs of 300 ms. It was not traced, and no fix was tried. `known_issue_a_move_on_slow_disks_leaves_keys_undecided` is expected to fail.

**Tests.** `no_call_is_refused_at_a_move_that_keeps_no_replica`, which failed without the fix, and `no_call_is_refused_when_all_replicas_are_drained_at_once`, in the simulator.

**Later.** Keys now [wait longer on slow disks](../extensions.md#waits), and their test is a plain one. The same for calls without a holder was tried, and taken back.
