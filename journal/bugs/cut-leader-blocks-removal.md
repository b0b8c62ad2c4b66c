# A leader that is cut off from half of those that stay is not removed

**Found by** an independent tester of members.

**How it showed.** Of three members, the one to be removed led a shard and had one broken link. `node remove` had not ended after 45 s. It ended at once when that member was killed. Nothing was lost.

**Cause.** That leader has a quorum with itself, so it keeps the lead, but hears no quorum of the heir. It gives the move up, and the root plans the same one again.

**Not fixed.** We tried no fix. The leader should yield to a replica that stays, and `yield_to_first` must then not give the lead back. There was no time to test that.

**Test.** `a_leader_that_is_cut_off_from_half_of_those_that_stay_is_removed` in the simulator is expected to fail.
