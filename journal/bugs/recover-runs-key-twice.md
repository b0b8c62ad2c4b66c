# After a recovery, a key wrote twice, or replayed a success without its write

**Found by** an independent audit of the operator's tools. The guide had admitted it.

**How it showed.** Two of three nodes were lost under keyed writes, and the cluster was recovered from the third. Of the last keys that
were told `success`, some ran and wrote again, some replayed a success whose write was gone, and some answered `lease_lost`.

**Cause.** A key's record and its guest's writes lie in different shards, and the survivor is behind by a different amount in each.

**Fix.** Each half names the other. A keyed write leaves its key's claim in the service's shard, and the
key's record names the writes that came before its response. After a recovery, a node shows the ledger's answer to the service's shard first:

- A new claim whose key has written under a claim that was lost ends as `lease_lost`, before its guest runs.
- A response from another era whose writes are not all there is answered as `lease_lost`, to a repeat and to a lookup alike.

**What we got wrong.** The first design refused the second run at its first write. The guest would have run again up to there, and
a success without its write would have stayed.

**What cannot be fixed.** A client that was told `success` can get another answer. The lost majority may have committed an entry that never reached
the survivor, or replaced one that did, and the survivor's disk looks the same either way. Where the write itself is lost, no answer is both the
same and true. Only waiting for every replica before each reply would avoid it, and then one dead node would stop all keys.

**What remains.** The writes of build 5cd6a74 left no claim. Those of [a callee that has no key](unkeyed-callee-writes-again.md) got one later.

**Checks.** The simulator lets a key of an unharmed shard turn into `lease_lost` if it wrote to a shard that may have lost data. That excuse ends if the shard
has kept any value that was sent after the key's last write. The comparison hides most of what the planted bug `NoEraFence` lets through, so the observer
checks that fence directly (`observer/eras.rs`).

**Cost.** Two new commands in the log. A keyed call that writes keeps two more small rows until its outcome expires, which its tenant is not charged for, and each
of its writes reads one more row. After a recovery, each new key costs one more read at its service's leader until the earlier claims have
expired, and so does each replay of an earlier response with writes.

**Tests.** `a_key_neither_writes_twice_nor_replays_a_success_without_its_write_after_a_recovery`. `a_key_keeps_its_outcome_across_a_recovery` is an
expected failure for what cannot be fixed.
