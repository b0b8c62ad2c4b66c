# A drain down to one node ends that node's calls under subleases

**Found by** a tester of moves. 0.4.0 has it too.

**How it showed.** One of six nodes ran long calls of hot services, and the other five were drained. When it became the only replica, its three calls under subleases got `lease_lost`.

**Cause.** Only other replicas renew a sublease, and none is left.

**Open.** A node that asks itself was [tried earlier](../simulator-findings.md): its own cache keeps the record in use, so the sublease never ends. The run would have to go over to the node's own route lease. That was not tried.

**Test.** `known_issue_a_sublease_lapses_once_its_holder_is_the_only_replica` is expected to fail.
