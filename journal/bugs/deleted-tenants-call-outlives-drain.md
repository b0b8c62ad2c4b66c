# A drained node went on with a deleted tenant's calls, and they used the next owner's data

**Found by** two independent testers: one of the operator's tools, and one who checked a record of clients' requests.

**How it showed.** Long calls ran on a node that was drained. Their tenant was deleted, and they went on for 4 s. With one link cut they never ended: they read the next owner's
key-value data, and had its services write. Release 0.4.0 has this too.

With no drain, a call with a key that was waiting for its claim started after the deletion, and ran for up to 4 s.

**Cause.** A deletion was an event, which ended the calls that had a cell or waited for one. A node had it from its own replicas, or from one unanswered message after the erasure.
A lease that lingers was renewed with no regard to tenants.

**Fix.** A node now remembers each deletion for 10 s (`shard/lease/deletions.rs`), and admits no call of that owner. A replica sends those that it has applied ahead of each renewal of a lingering lease.
It also confirms no deletion until the lingering leases that it renewed before have ended. As a second guard, a read of key-value data is refused after an erasure, as a write was.

**Not chosen.** Reading each tenant's standing for each renewal, which is ten reads a second for each tenant and replica.

**Left.** A replica that restarts forgets those 10 s. A holder would miss a deletion only if every replica that it hears restarted between that and its next renewal, a tenth of a second later.
Such a call runs on, but reaches nothing of the next owner's.

**Its calls to services** did, until 0.6.0. Each now names its owner, and the callee's holder compares that with its own route (`call/caller_owner.rs`).
Comparing `Ownership` was the plan, and would have refused good calls: a tenant that 0.4.0 revived has the deletion's number in the shards that had erased it, and zero in the others. The floors differ as well.
The number of the last *order* is the same in all shards, so a route now has that. Two routes are of two owners if one's last deletion is later than the other's last order.
No random seed makes a node miss a deletion. `a_call_that_has_missed_its_tenants_deletion_cannot_call_the_next_owners_service` uses the planted bug `DeletionSparesCalls` for that.

**Cost.** While calls linger on a node that has left a shard, a deletion takes 2 s longer, and so do that shard's changes behind it.

**Tests.** `a_deletion_ends_the_calls_that_linger_on_a_drained_node` and `a_call_that_waits_for_its_claim_does_not_start_after_its_tenants_deletion`, in the simulator.
