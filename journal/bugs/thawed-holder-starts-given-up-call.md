# A holder that was briefly frozen starts a call that was given up

**Found by** random seeds, once the checker no longer let every guest start for a lease after its caller's answer.

**How it showed.** A holder or its cell host freezes for less than 2 s, and meanwhile its link to the entry breaks. The entry answers `lease_lost` when the call lease ends,
after 40 ms. The holder thaws and starts the guest before it reads that the call was abandoned. The guest writes nothing and sends nothing, but its log lines and usage count.

**Cause.** The call lease fences a guest's effects. Its start is fenced only by the 2 s for which a silent entry would wait.

**Fix.** After a broken link, the entry *recalls* each call without a key (`call/entry/recall.rs`). It gives the call up once the holder has answered that, has restarted or refuses connections,
or after those 2 s. The call's deadline and its service's `timeout` still hold. A result that comes meanwhile is taken.

**A regression.** A node dialled only its pool mates to see whether they were gone, while the simulator tells every node. So a tester saw the calls on a killed node fail after 2 s at other entries.
A recall now has its holder dialled. The test is `processes::a_call_on_a_killed_node_fails_before_its_silence_counts_at_an_entry_with_no_replica`.

**Cost.** Such a `lease_lost` takes up to 2 s, where it took 40 ms.

**Open.** A firewall or a proxy can refuse connections for a holder that is only frozen. To wait then too would add 2 s to the failure of every call on a killed node.

**Not chosen.** Fencing the start by the call lease covers all, but each call that waits 40 ms for a cell or a wake would need a renewal first, and the cell host would have to learn of it.

**Test.** `a_holder_that_was_briefly_frozen_starts_no_call_that_was_given_up` in `sim/src/observer/abandoned.rs`. It had demanded `lease_lost` within 100 ms and no start at all, and now allows
no start after the answer, for four kinds of freeze. `a_frozen_holder_whose_connections_are_refused_starts_no_call_that_was_given_up` is an expected failure. Other seeds pass such a start
only while the holder has not read of the abandonment.
