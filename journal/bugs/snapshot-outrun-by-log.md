# Steady writes outran every snapshot

**Found by** an independent audit of the protocols. With 3 MB/s of writes to a shard of 200 MB, an emptied node installed one snapshot after another.

**Cause.** A leader keeps at most eight usual logs, in memory. If more was written during the copy, the entries after the snapshot were gone.

**Fix.** The last piece of a pass says whether the log still leads on from it. If not, the store pins a newer state, and another pass sends only
the rows that differ. Slowing the shard's writes was rejected, as one slow follower would then throttle a healthy quorum.

**Cost.** Each further pass reads both states in full at the leader, which pins two. The journal has a new step that removes staged rows, within store format 4.

**The last piece.** At first a pass was the last if a quarter of the log's room was left. More than that could be written while its last piece was on its
way, and 5 of 30 seeds took a second snapshot. Counting that piece's bytes too left 1 of 150, where three shards shared the link. Now half of the room must be
left beyond the piece, which may cost one more short pass. That left 1 of 250, where a burst made the log drop to half its bound. It now first
drops only what is on its way to its followers, and none of 400 seeds failed.

**Slowing the writes after all.** A burst at that moment could still cost another snapshot, and writes that were faster than the link never let one end.
That leaves a shard a copy short, so [large entries now slow down](../fair-shards.md#rebuilds). Small ones do not, and can still outrun a copy.

**Open: slowing small writes too.** Two ways were tried, with outcomes of 7 KiB at twice the rate of the follower's link. Holding back only claims did not end the rebuild, as the outcomes of all
waiting calls came at once. Holding back claims and outcomes ended it after 11 s, but no call with a key succeeded for 25 s, as each waited twice in a standing line. The follower then fell behind again.
So one slow link would stop a shard that has a healthy quorum, which is worse. A fix must refuse work in place of queueing it, and a key-value write cannot be refused today.

**Tests.** The scenario `outrun-snapshot`, which allows one snapshot for each shard, and `changes.rs` among the store's tests.
`a_burst_beside_the_last_piece_of_a_snapshot_costs_no_other` and `a_rebuild_ends_beside_writes_that_are_faster_than_its_link` cover the slowing.
`a_rebuild_ends_beside_small_writes_that_are_faster_than_its_link` is expected to fail.
