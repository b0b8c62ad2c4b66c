# A leader answered reads from rows that were older than what its followers ran

**Found by** an independent audit of the replicated state.

**How it showed.** A service was deleted and deployed anew while clients called it, and the disk of its shard's leader stalled for 400 ms.
Calls of the new generation read a value that the deploy had erased. With no fault it happened in 3 of 3,426 tries. A control
read could likewise show generation N after a call had run N + 1.

**Cause.** A leader read its rows as soon as a quorum had confirmed it. We had reasoned that all that a client was *told* is applied on the
leader, which is true of acknowledgments. But followers commit without the leader's disk, and run a generation as soon as they apply it.

**Fix.** `leader/reads.rs` is the one way from a query to the store. It notes the commit index when the round of heartbeats begins, and
holds the query until both the round is confirmed and that index is applied. Grants of leases do not wait, as they carry their own index.

**Cost.** A read waits for the applies before it, which usually end within its round of heartbeats. While a leader's disk is stalled, its reads wait too.

**Test.** The checker of freshness now holds a read to the generations that calls have shown, and the planted bug `ReadBeforeApply` proves that
the simulator catches the old behaviour.
