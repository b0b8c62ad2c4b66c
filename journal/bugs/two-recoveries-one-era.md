# Two recoveries that know nothing of each other fuse

**Found by** an independent tester of the fixes of recovery. Recover from n3, lose n3, recover from n2, and let n3 return. An acknowledged write was gone, and the two nodes ran different generations for good.

**Cause.** A recovery's era is one more than the last that its node knows. Both took era 1 and named the same groups, so two different logs were taken for one.

**Open.** Nothing has been tried. An era needs a part that differs between recoveries, and a group's ID has only 11 bits for it.

**Test.** `eras::known_issue_two_recoveries_that_know_nothing_of_each_other_name_the_same_groups`, an expected failure.
