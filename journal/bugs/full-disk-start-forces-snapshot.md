# After a power cut on full disks, a node stayed out of all its shards

**Found by** the simulator's `full-disks`, in seed 14.

**How it showed.** Something else had filled five disks, and the power failed. One node never became ready, and took no more entries in any shard.

**Cause.** There were two. A start on a full disk dropped all applied entries, so a follower that was six small entries behind needed a snapshot.
And that snapshot did not stop in time. It went by the free space that the driver tells once a tick, and took no account of the piece in hand.
So it used up the store's spare, and its next piece waited for room with all other writes behind it.

**Fix.** Such a start keeps the last applied entries, up to 2 MiB in all, unless there is no room even for those. Each write of a piece says what the disk has left,
and a piece is taken only if eight times its size is free beyond what was staged, or half of the reserve.

**Wrong guess.** That a fresh figure was enough. On a small disk the first piece alone took the spare.

**Left.** A replica that has missed more than was kept needs a snapshot, and is not ready until that fits. It goes on in its other shards.

**Cost.** One `statvfs` for each piece of a snapshot. A start on a full disk reads its logs once more.

**Tests.** `a_replica_that_is_a_little_behind_needs_no_snapshot_after_a_start_on_full_disks` and `a_snapshot_that_does_not_fit_holds_up_no_other_shard` in the simulator.
