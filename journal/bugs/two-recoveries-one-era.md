# Two recoveries that knew nothing of each other fused

**Found by** an independent audit of the fixes of recovery.

**How it showed.** Recover from n3, lose n3, recover from n2, and let n3 return. An acknowledged write was gone, and the two nodes ran
different generations for good.

**Cause.** A recovery's era was one more than the last that its node knew. Both took era 1 and named the same groups, so two different
logs were taken for one.

**Fix.** An era has the operator's time and a random number, and each group's ID holds its era. So the two name different groups, and
the later wins by the usual merge. The other's nodes copy their disks first. Three siblings went with it:

- Terms and epochs of an era start from its time, so the later recovery's decisions about members win too.
- A node asks of each shard, and no longer of the whole map, whether it has missed a recovery. The earlier recovery can still win a shard
  that the later one did not touch.
- Both gave the same number to their next member. The numbers that a recovery skips now depend on the member that [leads it](rival-number-given-twice.md).

**What we did not do.** An ID had 32 bits, with no room for a time. To keep it so, links would have had to compare histories, and a node
to end and restart a group under one ID. IDs are stored as variable-length numbers, so widening them changed no stored byte.

**What remains.** If the operator's clock is wrong, the earlier recovery can win. The two are still never mixed, and the loser is copied.

**Cost.** After a recovery a group's ID takes 16 bytes in place of 3 to 5, in each message and record of its log. A heartbeat has a few
more bytes. A joined member's charter can hold such IDs, so it has version 3.

**Tests.** `of_two_recoveries_that_know_nothing_of_each_other_the_later_stands_and_the_other_is_copied` in the simulator, and those of `map/eras.rs`.

**Since then.** [A recovery now shuts out whoever is absent](../recovery-notice.md). Two sides no longer merge, so the code and the tests for such a meeting are gone.
