# A node whose disk was put back is ready before it has its code again

**Found by** random seed 2029123 on `9024362d`, the only such one of 44,000.

**How it showed.** In a cluster of two, one disk was put back by 50 ms, which lost the code of two uploads. Its node then saw that it lacked them, and reported ready.
The other disk was wiped a second later, before any fetch had succeeded. Neither upload had been acknowledged, but rows named both, and the first node was not ready 10 s after the faults.

**Cause.** A node that lacks code is unready only while another replica can take its calls, and the other was stopping. So `/readyz` said 200 for a disk that was not yet rebuilt.
We did not trace why the node was unready afterwards.

**Still open.** `/readyz` answers both whether to send calls and whether the next disk may go. Here those differ, and only `wanted_components` in the node's status shows it.
