# Of two rival recoveries, the earlier can tear a key unnoticed

**Found by** an independent audit that read [the fix for keys after a recovery](recover-runs-key-twice.md), and then shown in the simulator. Two halves of a cluster were each recovered without the other.
A key then ran in the later half. When the halves met, the earlier recovery replaced its service's shard, and the key replayed a success whose write was gone.

**Cause.** A key is compared with its writes only if it ran in another era than the present one. The merged cluster is in the later of the two eras.

**Sibling.** Where the earlier recovery replaced the key's ledger instead, the key ran and wrote again. On ten real nodes, 23 of 40 keys replayed without their writes, and 20 of another 40 wrote twice.

**Fix.** Keys compare eras only for equality. So theirs (`ClusterMap::key_era`) now includes which recovery each range of hashes comes from. The term at which a shard began shows that,
because only a recovery makes terms jump, and moves and splits keep them. Any node whose map takes a rival's shard is then in another era, and asks as after any recovery.

**What we got wrong.** We had thought that the next move erases what the map shows of the earlier recovery, and that the root must begin a third era. That would have left a gap until the root acted.
Asking at every replay would have made replays depend on more shards for ever.

**What remains.** A node that has yet to learn the merged map answers as its half did, for keys as for data.

**Cost.** In a recovered cluster, a move of a shard that has had a thousand elections also changes the keys' era. Keys then cost one more read until the earlier claims have expired.

**Tests.** `a_success_is_lost_with_a_write_that_an_earlier_rival_recovery_drops` and `a_key_whose_record_an_earlier_rival_recovery_drops_does_not_write_again` in the simulator, and
`keys_are_in_another_era_exactly_if_a_shard_goes_on_from_another_recovery`.

**Since then.** [A recovery now shuts out whoever is absent](../recovery-notice.md). Two sides no longer merge, so the code and the tests for such a meeting are gone.
