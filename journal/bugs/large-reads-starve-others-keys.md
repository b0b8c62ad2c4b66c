# One tenant's large key-value reads ended another's calls with keys as `undecided`

**Found by** an independent audit of clients. With 50 Mbit/s between three nodes, 32 clients of one tenant read values of 500 KB. Of another tenant's 119 increments with keys, 20 got
`outcome_unavailable`, and 21 more were told that their write may have taken effect.

**Cause.** A leader's answers share one lane, first come, first served. A node could ask for 28 MiB of one tenant's values at once, and each small answer waited behind those.

**Fix.** A leader already said how large an answer is before it sent one of over 8 KiB. A node now asks each other leader for at most 2 MiB of one tenant's such answers, and the
rest wait in `core/src/accounts/large_reads.rs`. The line is for one leader, so that a dead one holds up no read of another. A read that has waited for four fifths of its time gets `overloaded`,
as it would run out of time with its answer on the link.

**Not taken.** Large answers on the lane for bodies. The leader's word that it no longer has an ask would overtake the answer, which would then be sent twice.

**Cost.** One tenant reads at most 2 MiB of large values in each round trip from one node to one leader.

**Second fix.** Each tenant that read added its 2 MiB to the wait, and a read that ran out of time freed its turn with its answer still on the link.
[One window for each leader](../fair-shards.md) has replaced those lines, and mends both.

**Tests.** `calls_with_keys_succeed_beside_another_tenants_large_reads` in `sim/src/scenarios/narrow/bodies.rs`, in which 20 calls of 20 failed without the fix, and
`calls_with_keys_succeed_beside_many_tenants_large_reads`.
