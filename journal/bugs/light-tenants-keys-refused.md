# Beside a greedy tenant, a light one's concurrent calls with keys were refused

**Found by** an independent review of tests that had been loosened. The scenario `full-disks` had been changed to make one such call at a time.
Of eight at once, two to five got `quota_exceeded`.

**Cause.** A running call is promised 1 MiB of the disks. That is more than a light tenant's part of small disks that another has filled.

**First fix.** If eight running calls or fewer take all of a tenant's room, its next claim waits at the leader for up to 200 ms. The scenario has
its first workload back, and allows no refusal.

Our first version waited for as long as any promise had begun or ended within a second. A later audit showed that replays made and ended
promises too. So the line passed one a second, and replays beside long calls timed out.

**What that left.** Beside calls that run for longer, such a claim is still refused. A smaller promise would lose the outcome of a call that ran, and a longer wait
holds up replays.

**What we tried.** Promises no longer counted against a light tenant's part. That test then passed, but nothing bounded the calls: at least 39 long ones of 40 were admitted on a disk of 16 MiB,
and each may answer 1 MiB. The room is really missing. On that test's disk, four outcomes of 1 MB took 6 MB of the 15 that were free, so its eight would reach the reserve.

**Fix.** [Reservations](keyed-calls-pass-the-quota.md#reservations) replaced the promises and their wait. A guest that has not acted needs no room until it ends, and a small outcome is not held to its tenant's reservations.
Long calls that act still need their room, and a service can ask for less with `limits.outcome`.

**Tests.** The simulator's scenario `full-disks`, `a_light_tenant_has_room_beside_long_calls_of_its_own`, and `replays_go_through_while_long_calls_take_all_the_room`, whose long calls now write.
