# After a restore or a seed, a name's former owner had the next owner's data

**Found by** a tester of the operator's tools. A name changed hands after the last backup, and its tenant's shard was seeded from that backup. The first owner's token then read the second one's data in 5 of 12 services. A backup during which the name changed hands did the same.

**Cause.** The tenant's own shard was taken to be right about everything, so it outbid the copies which said that a later deletion had ended. That lowered their floors, and both owners' generations counted as one tenant's.

**Fix.** A copy with a deletion that its own shard has never numbered, and a later order, proves that the name was free. That shard now takes over the deletion, and erases the former owner as any other recovered shard does. The next owner's services elsewhere stay.
The comparison had looked at whichever shard's copy came last, and now takes the one with the latest deletion.

**Not chosen.** Reviving the tenant where no next owner shows. One can have left outcomes alone, or lie in a silent shard.

**What we had to spare.** 0.4.0 let such a tenant go on, and the first comparison follows the confirmation of an upgrade. So a tenant with an audit entry in its own shard from after the recovery is not erased.

**Cost.** Seeding a tenant's shard no longer undoes its deletion. A restore of a backup from before the deletion still does. The next owner's tokens and quotas are lost with the shard.

**Open.** Until an upgrade from 0.4.0 is confirmed, no comparison runs. By reading, an earlier order of the tenant can also outbid the deletion first, if every shard that knows of it is silent during the comparison.

**Tests.** `a_former_owner_does_not_come_back_beside_the_next_ones_services` and `a_lost_deletion_is_not_repeated_for_a_tenant_that_was_in_use_after_the_recovery`.
`a_deletion_that_its_own_shard_has_lost_holds_and_the_name_can_be_used_again` replaces a test which expected the tenant back, and keeps its checks of keys and generations.
