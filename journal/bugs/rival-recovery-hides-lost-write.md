# Of two rival recoveries, the earlier can tear a key unnoticed

**Found by** an independent tester who read [the fix for keys after a recovery](recover-runs-key-twice.md), and then shown in the simulator. Two halves of a cluster were each recovered without the other.
A key then ran in the later half. When the halves met, the earlier recovery replaced its service's shard, and the key replayed a success whose write was gone.

**Cause.** A key is compared with its writes only if it ran in another era than the present one. The merged cluster is in the later of the two eras.

**Open.** The shard would give the right verdict if it were asked. Asking at every replay would make replays depend on more shards for ever, in every cluster that was once recovered or restored.
The merged map cannot trigger it, since the next move erases what it shows of the earlier recovery. The root would have to begin a third era.
It takes an operator who recovers both halves, and then starts them together. The nodes that drop the write keep a copy of their disks.

**Test.** `a_success_is_lost_with_a_write_that_an_earlier_rival_recovery_drops` is expected to fail.
