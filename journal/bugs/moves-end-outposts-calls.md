# A drain or a join ended the calls that ran on outposts

**Found by** an independent audit of the replicated state.

**How it showed.** About a second after moves began, outposts logged a lapsed sublease, and each call in flight there got `lease_lost`.
The service's own shard did not have to move.

**Cause.** Any change of a node's groups emptied its whole route cache, and so did any snapshot. A replica that lacks the route starts a read and
leaves the renewal unanswered. The outpost went on to the next replica, which was as cold, and the next move came before it was back.

**Fix.** A cached route names its shard, and goes only with that shard. And an outpost whose sublease is overdue
[asks all replicas](outposts-die-with-a-far-link.md) on each tick, which covers the one read after its own shard's move.

**Cost.** None.

**Test.** The scenario `far-from-outposts`, and `the_routes_of_one_shard_go_and_leave_their_room_to_others`.
