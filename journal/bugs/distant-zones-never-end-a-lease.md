# With distant zones, no dead node's lease or claim ever ended

**Found by** a tester of the core, with round trips of 200 to 260 ms. After one follower died, no change was acknowledged again. After a leader died, a schedule stopped for good and a key stayed `call_in_progress`, although the node came back.

**Cause.** A replica agreed to [extend leases](../extensions.md) once its own grant was 600 ms old. A grant takes two round trips and a tick, so at that distance each was that old when it came. Every follower extended for ever,
no round of heartbeats was clear, and so the leader took nothing for ended. With no death at all, its table of claims only grew.

**Fix.** A replica agrees only if no grant has *arrived* for 600 ms. And a round is judged by the voters that have answered it, who are a quorum. Before, one follower's word spoiled every round, also a far or lossy one that the quorum did not need.
Longer fixed times would only have moved the distance at which it breaks.

**Cost.** After a leader's death, extensions begin later by the time that a grant takes.

**Test.** The scenario `dead-minority` draws zones up to 300 ms apart, and kills a machine for good. Four of its first five seeds failed before. The planted bug is `ExtendOldGrants`.
The simulator had missed it because its network had at most 40 ms of lasting delay, and its audit first heals every fault. One random seed in ten now draws such a topology too.
