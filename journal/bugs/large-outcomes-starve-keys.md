# One tenant's large outcomes starved another's calls with keys

**Found by** a review of what one tenant can do to another. On three nodes, beside 256 clients that record answers of 1 MB, a third of another tenant's calls with keys
ran out their deadline of 1 s. They end as `undecided`, so nothing is lost. Large key-value writes take the same way, and made such calls ten times slower.

**Cause.** The lane to a shard's leader, its log and the lanes to its followers are first come, first served, and nothing bounds the bytes that a tenant has in them. A ledger
counts as behind only with 256 calls waiting, whatever their size.

**Fix.** Large entries [take turns in windows](../fair-shards.md), at their sender and at their leader.

**Test.** `calls_with_keys_succeed_beside_another_tenants_large_outcomes`, in the simulator's `scenarios/narrow.rs`.
