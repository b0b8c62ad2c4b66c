# One tenant's large outcomes starve another's calls with keys (open)

**Found by** a review of what one tenant can do to another. On three nodes, beside 256 clients that record answers of 1 MB, a third of another tenant's calls with keys
ran out their deadline of 1 s. They end as `undecided`, so nothing is lost. Large key-value writes take the same way, and made such calls ten times slower.

**Cause.** The lane to a shard's leader, its log and the lanes to its followers are first come, first served, and nothing bounds the bytes that a tenant has in them. A ledger
counts as behind only with 256 calls waiting, whatever their size.

**Why it is open.** The [rebuild](../not-taken/one-queue.md#bytes-under-way-to-a-shard) let a node have 1 MiB under way to each group. That cured it, but 2 to 5% of the heavy
tenant's outcomes then waited so long that they were lost. A fix that loses nothing must also refuse that tenant's new claims while its outcomes wait. It was not built.

**Test.** `calls_with_keys_succeed_beside_another_tenants_large_outcomes`, in the simulator's `scenarios/narrow.rs`, is expected to fail.
