# The copy from before a recovery comes back

**Found by** an independent tester of the fix that keeps that copy. After the operator had deleted `before-recovery-1`, the next ordinary move copied the whole data folder again.

**Cause.** A node that has entered an era takes every later handover in it for one that may drop a better copy (`may_drop_better_copy`).

**Open.** Nothing has been tried, and it has no test yet.
