# A member that returned after a recovery destroyed the only copy of acknowledged changes

**Found by** an independent audit of the operator's tools. The guide had admitted it.

**How it showed.** A cluster was recovered from a node that had missed a deploy and a write. A supervisor then started a node that
had both. It rejoined within seconds, and kept nothing.

**Cause.** A handover drops the parent's rows, whatever its log holds.

**Fix.** The write that ends a shard first has the node copy its store and its packs, if it has learned of a recovery without taking
part in it. The copy is a data folder that a node can start from.

**What we tried first.** Copying only if the log is beyond the recovery's base. That base has a new term and entries of the
recovery's own, and later moves overwrite it, so nothing is left to compare with. Renaming the store, as for damage, would also empty
the replicas of shards that the recovery spared. Hard links to the packs would let a node that starts from the copy write to live files.

**Cost.** Such a node needs room for its data twice, and waits if it has none. Its commits pause while the store is copied. The
operator must delete the copy.

**Test.** `recover::one_survivor_goes_on_and_the_old_majority_comes_back_to_it` starts a node from the copy, and finds the lost deploy.

**Since then.** [A recovery now shuts out whoever is absent](../recovery-notice.md). Two sides no longer merge, so the code and the tests for such a meeting are gone.
