# Shrinking from five nodes to three made two damaged disks a quorum

**Found by** a developer, who looked for siblings of [a bug in the reading before a move](read-back-misses-damage.md), and by an independent audit of the store.

**How it showed.** Two of five nodes had damage that nothing had read, which five survive. Two whole nodes were removed. Once the damaged ones restarted, the shards refused all calls, and needed a recovery. After one more removal, all data was lost.

**Cause.** A disk was [read back](unread-damage-in-a-move.md) only if a move kept fewer replicas than the old quorum. That keeps one whole copy, but a shard goes on only while fewer than
its new quorum are damaged.

**Fix.** The replicas that stay read their disks before a move that lowers the quorum, unless [their group cannot spare one](dead-removal-stops-shards.md).

**Cost.** Moves such as from four or five replicas to three, or from seven to five, wait for one reading of the disk, at up to 128 MB/s.

**Left.** A node that is new to the shard does not read its disk for that move. It copies the rows, but counts on any of the code that it has already. That was not shown to lose anything.

**Test.** `a_move_that_lowers_the_quorum_does_not_count_on_unread_code` in the simulator.
