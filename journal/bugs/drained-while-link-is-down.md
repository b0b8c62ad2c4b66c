# `drain` ended when a link broke

**Found by** an independent tester of calls, by reading. The simulator showed it.

**How it showed.** The link between the member that was drained and the one that answered broke for a moment. The first counted as drained,
while its calls still ran.

**Cause.** A member was finishing only while it was `alive`, which ends as soon as a link breaks.

**Fix.** It is finishing for as long as work that was given to it is waited for, which is until it has been silent for 2 s.

**What remains.** A member that the answering node has not heard for longer is taken for dead, as a drain of a dead member must end.
That is wrong if others still hear it, and `a_member_is_not_drained_because_the_answering_node_is_cut_off_from_it` is an expected failure.
It passed when each heartbeat listed the members that its sender hears finishing. That change is not made yet: it alters what every seed does, and the test of planted bugs has not passed with it.

**Cost.** A drain of a member that has just died takes up to 2 s more.

**Test.** `a_member_is_not_drained_because_its_link_broke`.
