# After a restore or a seed, a name's former owner had the next owner's data (open)

**Found by** a tester of the operator's tools. A name changed hands after the last backup, and its tenant's shard was seeded from that backup. The first owner's token then read the second one's data in 5 of 12 services. A backup during which the name changed hands did the same.

**Cause.** The tenant's own shard was taken to be right about everything, so it outbid the copies which said that a later deletion had ended. That lowered their floors, and both owners' generations counted as one tenant's.

**What failed.** We let the tenant's shard take over any deletion that a copy showed to be finished, and erase the former owner. That ended both of the tester's cases. Another tester then found three faults, and it was undone:

- 0.4.0 lets such a tenant go on. The confirmation of an upgrade, or a restore of a backup of 0.4.0, erased it while it was in use. We had looked for use in its own shard's audit trail, which has no calls, no writes and no deploys in other shards.
- The takeover used `Stage::Reopen`, in which a new deletion counts as a repeat. So that was acknowledged and never done.
- The shard served before the deletion was in force there.

**Fix to try.** Take a deletion over only after a reopening that is logged in format 6, from a state with no uncompared recovery behind it. Nothing marks such a reopening yet. The takeover needs a stage of its own, and must set the shard's copy before it serves.
The comparison must also take the copy with the latest deletion, and not whichever came last.

**Test.** `a_former_owner_does_not_come_back_beside_the_next_ones_services` is expected to fail.

**Also open.** Holders came to remember deletions for 10 s while that takeover was in, so no test met a revived tenant. By reading, one learns the deletion again in the new recovery epoch, and refuses that tenant's calls for as long.
`a_tenant_that_a_recovery_revives_can_use_keys_and_gets_no_generation_twice` expects that failure, and checks the keys again afterwards.
