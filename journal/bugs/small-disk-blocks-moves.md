# One disk with too little room kept dead replicas from being replaced

**Found by** an independent audit, in two ways.

**How it showed.** A newcomer pulled and abandoned two snapshots without end, which used up every node's share of moves. And beside a short disk in its pool, a shard kept a dead replica though six nodes had room.

**Cause.** A copy that does not fit is dropped, so the disk was short for only a moment, and the move's 10 s began again. The planner looked for a new replica only within the pool, and took a full set or none.

**Fix.** A learner whose snapshot did not fit says that it is crowded until its move ends. A move adds up all the time for which one of its nodes is crowded.
If a crowded member keeps a group from a full set, the group takes what it can get from all members.

**Cost.** Such a shard moves once more when its pool has room again.

**Tests.** `a_member_with_too_little_room_for_the_rows_holds_up_no_removal` in the simulator. `a_dead_member_is_replaced_whichever_other_has_no_room` and
`a_newcomer_without_room_keeps_no_other_from_getting_replicas` in the planner.
