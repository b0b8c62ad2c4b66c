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

**Found again** by a tester on real nodes, and by the random seed 3065785. Until such a node heard of the later map, it served what it had. With the other two frozen for 2 s,
it gave 389 old answers and lost 387 confirmed writes, although its disk listed both of them.

**Second fix.** A lone replica clears itself only after a *canvass*: each member that its map lists, and that could still get a group, has shown a map that is no newer. One member would not do, as
it may have missed the growth itself. `trust-disks` and `recover` end the wait. The finding is stored as a group's trust is, or else each restart of the process would wait too.
The simulator's random faults take no copy that may know nobody.

That made a lone node of 0.4.0 wait at its upgrade, with no reboot, as a tester showed. A store without the mark now gets it at its first start, if it is witnessed.

**Its cost.** A lone node that reboots while an invited or drained member is down waits for that member, or for the operator.

**What remains.** A disk that knows no other member sees just what a cluster that never grew sees after a reboot, and that must serve. No design can tell them apart.

**Found a third time** by a tester of that fix. A member was invited, and first started after others had taken over. Its blank disk had no newer map, so it ended the canvass, and a confirmed write was lost. A drained member that slept through the growth does the same.

**Third fix.** The canvass proves something only because the root plans each handover, and one of its other replicas would know. Where the root is that node alone, no member's word counts, and only a newer map or the operator ends the wait.
Leaving out blank members alone would have kept the sleeper. Making a growth wait for sleepers would have kept a lone copy alone for as long as one is down.

**Its cost.** A node that reboots during its first growth, after a drain down to it, or just after a recovery gave it the root, needs `trust-disks` even if all members run.
That hung `torpor up`, each of whose starts counts as a reboot, as `up_starts_the_members_that_joined_in_its_folder_and_none_that_was_deleted` showed. It now gives the order if it runs all members, and each has answered with no later map.
At first it did not wait for those answers, as we took a folder to be put back only as a whole. A tester of the operator's tools put back one node's files, slowed the others, and lost 46 confirmed writes (`a_lone_root_is_vouched_for_only_once_its_members_have_shown_no_later_map`).
The simulator's operator gives that order once the faults have healed. Its random faults now leave out only a copy that may list no other member.

**Tests.** The scenario `lone-disk`, the planted bug `TrustLoneDisk`, `a_lone_disk_that_knows_of_other_members_serves_nothing_until_it_hears_them`, `a_member_that_missed_the_growth_does_not_vouch_for_a_lone_disk` and
`a_lone_node_waits_for_those_that_it_has_invited_only_once_after_each_boot`.
