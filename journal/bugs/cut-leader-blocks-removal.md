# A leader that is cut off from half of those that stay is not removed

**Found by** an independent audit of members.

**How it showed.** Of three members, the one to be removed led a shard and had one broken link. `node remove` had not ended after 45 s. It ended at once when that member was killed. Nothing was lost.

**Cause.** That leader has a quorum with itself, so it keeps the lead, but hears no quorum of the successor. It gives the move up, and the root plans the same one again.
The same happened to a leader that stays, if it did not hear a replica that was new to its group.

**Fix.** Each replica that stays says in its report whether it hears all that the move needs. A leader that has not for 2 s hands the lead to one that does.
No leader steps aside for its group's first replica during a move, as that would give the lead back.

That was not enough where the member led the root too. It planned no move at all, as it took the one that it did not hear for silent. So a root's leader
that is to go, and misses a replica that stays, hands the lead to one that it hears. That cannot go round, as only those that are to go yield, and never to each other.

**Passed over.** Yielding on the leader's own view, which needs no word from others. It cannot tell a broken link from a dead node, so beside a dead one the lead
would go round, and no leader would last long enough to give the move up.

**Left.** If no replica that stays hears all that the move needs, it waits for the link. `known_issue_a_move_waits_while_no_replica_hears_all_the_new_ones` is expected to fail.

A tester found a second case. A drain waits for the other member of its zone, if only the link between that one and the root's leader is cut, as that leader takes it for silent. 0.4.0 gave the zone up after 30 s, which is worse.
The root's leader has no word of what other replicas hear, and yielding on its own view would send the lead round beside a dead member, so that none would ever be marked dead. We did not change it.
`known_issue_a_drain_waits_while_the_roots_leader_misses_the_other_member_of_its_zone` is expected to fail.

**Tests.** `a_leader_that_is_cut_off_from_half_of_those_that_stay_is_removed` and `a_leader_that_is_cut_off_from_a_new_replica_does_not_hold_up_a_removal` in the simulator.

**Later.** [Detours](../detours.md) mended what was left, and its tests are plain ones.
