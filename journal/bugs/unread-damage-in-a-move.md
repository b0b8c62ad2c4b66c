# A removal dropped the last whole copy of code

**Found by** an independent audit of the operator's tools.

**How it showed.** In a cluster of two, one node's copy of some code was damaged, and nothing had read it. `node remove` of the other ended at once, and the service never ran again.

**Cause.** A replica that stays in a move reads nothing, and reports from its index. Unread damage is promised to do no harm on fewer than a quorum of disks. But a move can keep fewer
replicas than that, as from two or three to one, or from five to two. Rows had the same hole.

**Fix.** A replica that stays in such a move first reads all its rows and code, and then counts what it lacks. The leader does not pause for the handover until then. Damaged code is
fetched from the replicas that leave. Damaged rows stop the node, as at any read, and it rebuilds from them at its next start. At first that reading [had two gaps](read-back-misses-damage.md).

**Passed over.** Waiting for the background scrub, which takes six days for a terabyte. Reading before every move: one that [keeps the quorum](lower-quorum-counts-damage.md) is within the promise.

**Cost.** Such a move waits for one reading of the disk, at up to 128 MB/s, and small records count as 16 KiB. Moves that follow each other within 10 s share it. If it finds code of which no whole
copy is left, the shard [stays on its nodes](lost-code-blocks-moves.md). Damage after the reading is as any other on a node that is alone.

**Tests.** `a_move_to_fewer_replicas_than_a_quorum_does_not_count_on_unread_code` in the simulator, and `the_last_member_mends_unread_damage_before_the_other_leaves` with real processes.
