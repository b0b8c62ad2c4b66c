# Three more ways to be ready without an upload

**Found by** an independent audit of [the rule for readiness](../readiness.md). Each lost ten of ten files when the next disk was replaced.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A peer's reads failed for 5 s during a rebuild | A record that could not be read was left out of the answer, like one that is absent. The new rule caused this: before it, a peer that was mending gave no denial. | Such a node answers with an error, and does not deny the upload to itself either | `a_pack_that_cannot_be_read_is_told_from_one_that_is_gone` covers the packs' side |
| A dead replica returned with the only copy | The denials that were made without it still stood | They end when it has a link again | None |
| The index was newer than its packs | A count believed the index, and no scrub reads beyond a pack's end | A count condemns slots beyond their packs' ends | `what_only_a_newer_index_has_counts_as_lacking` |

A pack or an index that is cut short under a running node is now noticed within 2 s. Before, the node stayed ready and refused all calls. `a_pack_or_an_index_that_is_cut_short_is_noticed` shows it.

**Cost.** If the only copy of an upload lies in a sector that can never be read, its replicas stay unready until it is uploaded again or pruned.
