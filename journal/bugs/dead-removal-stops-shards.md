# Removing a dead member stopped all shards

**Found by** an independent audit of the store, which tried the fix in [lower-quorum-counts-damage](lower-quorum-counts-damage.md).

**How it showed.** Of four nodes, one was dead and another had a flipped bit that nothing had read. `node remove` of the dead one stopped the damaged one, and every shard then waited for the dead one.

**Cause.** That fix had each replica read its disk before a move from four to three. A node stops at damaged rows, and two of four are no quorum.

**Fix.** A replica reads for such a move only if the others that it hears are a quorum without it. It still always reads for a move to fewer replicas than the quorum, where the last copy is at stake.
That [excused too many](read-back-stop-lets-move-pass.md).

**Cost.** Beside so many dead replicas, damage stays unread until the scrub finds it. The smaller group survives that on one disk of three.

**Test.** `a_replica_that_its_groups_cannot_spare_does_not_look_for_damage_that_would_stop_it` in the simulator. A first version damaged the file at random, which ordinary writes then met.
