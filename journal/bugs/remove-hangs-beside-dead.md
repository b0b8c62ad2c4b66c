# A drain or a removal never ended while another member was dead

**Found by** an independent audit of the operator's tools.

**How it showed.** With one of five members marked dead, `node remove` of a second printed its progress for ever.

**Cause.** The planner left a group alone while a dead replica could not be replaced, also if another replica had to go.

**Fix.** It leaves a group alone only if all its replicas are active or dead. The heir has the active members only. Keeping the
dead one would give three live replicas of four, which outlive no loss, or one of two, which is no quorum.

**Cost.** A dead member that returns after such a move copies the group again.

**Test.** `a_member_is_drained_or_removed_although_another_is_dead`.
