# The death of a ledger's leader failed keyed calls on other nodes

**Found by** an independent audit that checked clients' records against the promises.

**How it showed.** On 25 nodes, one node was killed. A fifth of the long keyed calls on healthy nodes ended as `lease_lost`, for
good. On 15 nodes none did.

**Cause.** A holder learns who leads from the adverts of peers that it is in touch with, and above 17 nodes that is not everybody. It
greeted a shard's other replicas only once it knew of no leader. A dead leader is remembered for 2 s, which is just as long as a claim lasts.

**Fix.** `Io::seek_leader` greets the other replicas as soon as the known leader's beat is late. Asks, renewals of claims, and the leases
that outlive a move all go through it.

**Cost.** Beats with four more replicas while a leader that is needed is late. A first version also greeted them before the first
attempt of an ask, where most leaders are only quiet.

**Test.** The scenario `far-leader`.
