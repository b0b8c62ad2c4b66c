# A drain down to one node ends that node's calls under subleases

**Found by** a tester of moves. 0.4.0 has it too.

**How it showed.** One of six nodes ran long calls of hot services, and the other five were drained. When it became the only replica, its three calls under subleases got `lease_lost`.

**Cause.** Only other replicas renew a sublease, and none is left.

**Fix.** Once a node is its shard's only replica, its own route lease prolongs the runs of its subleases. No call starts by that.
A node that asks itself was [tried earlier](../simulator-findings.md): its own cache keeps the record in use, so the sublease never ends.

**Test.** `a_call_under_a_sublease_goes_on_once_its_holder_is_the_only_replica`, which was an expected failure.
