# After a suspension, a hot service's calls acted for a second after their tenant's deletion

**Found by** an independent tester who checked a record of clients' requests.

**How it showed.** A drained node ran a long call under a sublease. Its tenant was suspended, and then deleted. The guest sent outbound requests for up to 0.9 s after the 202.

**Cause.** [An earlier fix](suspension-ends-hot-calls.md) prolongs a suspended tenant's subleases, and did not enter that in the replica's table. So the deletion found nothing to wait for.
A node with any replica hid this, as it ends the calls when it applies the deletion itself.

**Fix.** The table has two ends for each sublease: until when calls may start, and until when they may run. A new standing waits for the second, and so do a move and a stop.
One end would not do: a change during the suspension would be sent as a grant until then.

**Cost.** While such calls run, a deletion takes up to a second longer.

**Test.** `a_deletion_outwaits_the_prolonged_sublease_of_a_node_with_no_replica` in the simulator.
