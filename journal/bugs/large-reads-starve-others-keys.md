# One tenant's large key-value reads ended another's calls with keys as `undecided`

**Found by** an independent tester of clients. With 50 Mbit/s between three nodes, 32 clients of one tenant read values of 500 KB. Of another tenant's 119 increments with keys, 20 got
`outcome_unavailable`, and 21 more were told that their write may have taken effect.

**Cause.** A leader's answers share one lane, first come, first served. A node could ask for 28 MiB of one tenant's values at once, and each small answer waited behind those.

**Test.** `calls_with_keys_succeed_beside_another_tenants_large_reads` in `sim/src/scenarios/narrow/bodies.rs` is expected to fail.
