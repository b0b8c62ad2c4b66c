# Late word of a deletion ended the next owner's calls, and usage went unbilled

**Found by** a tester of tenants, on real nodes. When a cut link came back, 12 of the next owner's 18 running calls failed, and most of its counts and log lines went.
With no fault at all, 976 of 2,000 calls of a name's second owner were never billed.

**Causes.**

- A replica that applied a deletion asked its node to forget all generations of that name, however late it was.
- The services that did not fit one report went into a tab with no generation, which the shard took for the last owner's. One call of the last owner's in a tab also voided all of it, and any word of a deletion emptied it.

**Fix.** The word names the [next ownership](../ownership.md), and each call has its own. Lines and counts go by the floor, once the erasure has found that. A tab is one owner's, and what is split off keeps its generation.

**Cost.** The operator can read a tenant's log lines during the seconds of its deletion.

**Tests.** `all_that_a_names_next_owner_has_used_is_reported_as_its_own`. The scenario `next-owner` catches `DeletionByName`.
