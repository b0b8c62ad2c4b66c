# A drained member's last clock reading counted for good

**Found by** an independent audit of members and clocks. One of two members was drained and stayed up. A step of 5 s on both clocks then refused rollbacks, and a step back of five minutes stopped all schedules.

**Cause.** A shard with fewer than three replicas counts the clocks of all members. But members sent their clocks outside their own groups only after a recovery. So the drained member was never read again,
and its last reading counted as that of a node which is down.

**Fix.** Every member sends its clock to the replicas of such shards, whatever left them so few.

**Cost.** One small message a tick from each member to each such replica. None where all shards have three.
With one active member and one drained, a wrong clock on either now stops schedules, as neither outvotes the other.

**Tests.** `all_clocks_may_be_set_after_a_drain` and `a_drained_members_clock_may_be_put_right`, in the simulator.
