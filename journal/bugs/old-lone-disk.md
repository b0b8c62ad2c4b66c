# An old disk from a time of one replica voted at once

**Found by** an independent audit of the store, and again for a recovery, a restore and a drain down to one node.

**How it showed.** A node's volume was copied while it was the only replica, and the cluster grew to three. With the copy put
back, a reboot and one other node away, an acknowledged deploy was gone, a key ran twice, and the replicas stayed different.

**Cause.** By its old map the node was alone, so its roll call cleared it and it counted as whole. A moment later it learned the
true map. Its heirs started empty, and inherited that trust.

**Fix.** A replica that clears itself alone serves, but its disk stays unwitnessed, and that is what its heirs inherit. It becomes
whole when it proposes the release itself, as the heirs' replicas have then just reported to it. Two siblings went with it:

- A heir took its parent's rows if the parent had applied the same index. An old lone replica elects itself and adds entries of
  its own, so it can reach that index, and even that term. It now needs the release in its log.
- A lone root vouched for its own map. The node now asks the root again once that has moved.

**What we got wrong.** The first idea was to start only heirs without rows as lost. A copy from just before the handover has the
rows and the release, and has forgotten as much.

**Why the simulator missed it.** With changing members it harms no disk while any group has one replica, and it takes a copy only
as part of that harm, a few seconds ahead. So no copy was ever older than a growth from one.

**Cost.** If a lone node reboots between its release and the handover, its heirs need a roll call.

**What remains.** Until such a node hears of the later map, it serves what it has, like any cluster of one. Its disk may not
even know that there are others. Then all that it can see is the same as after a reboot of a cluster that never grew, which must serve. A wait at
each start would only help where the others can reach it in time. `a_disk_from_a_time_of_one_member_serves_nothing_until_it_has_heard_the_later_ones` is an expected failure for that.

**Tests.** The scenario `lone-disk`, and the planted bug `TrustLoneDisk`.
