# Stopping all nodes cut the calls of the one that was signalled last

**Found by** an independent audit of the core.

**How it showed.** Three nodes got SIGTERM 0.2 s apart. The first two left after their notice, and the long calls of the third ended
as `lease_lost`.

**Cause.** A stopping node holds back its farewells while it has calls, so that the others keep its quorums. But the third had said
farewell before its own signal came, and that counted for ever.

**Fix.** A farewell says whether its sender was stopping. An earlier one no longer counts once that peer advertises a stop.

Two relatives were read in the code, and fixed with it. Above 17 nodes, replicas that were not in touch with a holder did not wait for it:
a node that stops with calls beside other stopping nodes now greets all members. And no stopping node offers a shard, so a running guest's call
to another shard was refused: an entry that stops too now gives it to a stopping replica.

**Cost.** In a stop of all nodes, the first ones stay until the calls of the last have ended, within `stop_timeout`.

**Test.** The scenario `stop-all`.
