# A rotation skipped a member, and stopped the cluster

**Found by** an independent audit of the operator's tools. The first node of the cluster file was cut off while a member joined. `rotate
certificates` exited 0 without that member, whose links then closed, and every group lost its quorum.

**Cause.** The command took the members from the first node that answered.

**Fix.** It asks every listed node, takes the newest map, and needs an answer from each member of that. It does so again before each step.
An invitation and a rotation now exclude each other by a lock.

While looking for late orders we saw that a delayed first step would have made a node trust the old authority again. So an update names the
credentials that it replaces.

**Cost.** Two more requests to each member for each step.

**Test.** `rotation::a_rotation_misses_no_member_that_its_first_node_has_not_heard_of`, and in the server
`no_rotation_begins_during_an_invitation` and `a_node_takes_only_updates_that_are_signed_for_it_and_leave_it_able_to_start`.
