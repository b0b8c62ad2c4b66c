# `drain` ended when a link broke

**Found by** an independent audit of calls, by reading. The simulator showed it.

**How it showed.** The link between the member that was drained and the one that answered broke for a moment. The first counted as drained,
while its calls still ran. So it did if that link stayed down for 2 s, or if the answering node was cut off from all. A member that the root's leader
alone did not hear was removed, and its calls failed.

**Cause.** A member was finishing only while it was `alive`, which ends as soon as a link breaks. And one node's silence was taken for the member's death.

**Fix.** It is finishing for as long as work that was given to it is waited for, which is until it has been silent for 2 s. Each heartbeat also lists the members
that its sender hears and that are not active, with the order that each has carried out. A node that does not hear the member goes by that, for a drain and for a removal. If nobody
hears the member, its drain ends only at a node that hears a quorum of the root's replicas.

Beyond 17 members the root's leader hears only some peers, so it missed the others' word, and a removal still ended early. It now greets the member's neighbours, and gives them 400 ms to answer.

**Passed over.** Listing only the members that are finishing. The sender may not know of the order yet, as when a drained member is removed.

**Limits.** A member that no other hears is taken for dead, as a drain of a dead member must end. For a removal beyond 17 members, so is one that neither its 16 neighbours nor the leader's peers hear.

**Cost.** A drain or removal of a member that has just died takes up to 2 s more, and up to 5.5 s beyond 17 members. A heartbeat grows by a byte, and by up to five for each such member.

**Tests.** In the simulator's `scenarios/recovery/members.rs`: `a_member_is_not_drained_because_its_link_broke`, and the five tests about a node that is cut off.
