# A recovery shuts out whoever is absent

## The problem

A recovery used to keep its silent members. One that came back merged its map with the cluster's, dropped its replicas, and was a member again. We
chose that because a removed node could be told nothing. Each audit of that design found another way for two histories to meet, and each fix added a rule:
blocks of numbers for rival recoveries, merged lists of members, removals that were taken back, a copy of the data folder before a drop, a second era for keys, and a
node's judgment of whom to believe. Five expected failures were left. Three of them were seen on real processes:

| Story | What happened |
|---|---|
| Recover from n3, remove n1 and n2, rotate the certificates, start n1 and n2 | All three were ready. n1 acknowledged a write that n3 never had. |
| Remove n4 while it and n5 are down, recover from n5, start n4 | n4 was active within 25 s, led two shards, and had data from after its removal |
| Recover at a cut-off node beside a live quorum, and heal | The quorum dropped what it had acknowledged, and kept a copy |

They have one cause. Whether a side should give way cannot be told from what the nodes have seen. Only the operator knows, and nothing proved what the operator had decided.

## Options

These were compared by argument. Only the last was built.

| Option | Verdict |
|---|---|
| One more rule for each story | The journal of each bug had already shown that no rule of the nodes can tell its two cases apart |
| Remove all silent members at the end of a recovery | About 30 lines, and it ends the second story. It makes the first one the rule. |
| Give new credentials, as a restore does | The first story is just that. Old nodes can then be told nothing, and serve behind the load balancer for ever. |
| Restore from the survivors | Stops 400 machines for one shard, with the same flaw |
| **A notice that the authority signs** | Built. It proves itself to any node, over any connection, also after a rotation. |

## How the parts were chosen

**What names a history.** The map has a recovery epoch already, and is stored atomically with the groups, so that is the name. No stored format changes, and a new member
has it in its charter. A separate ID in a file would fall back to the founding's if that file were lost, and the node would then link to the old side.

**A node's standing is a function of a set.** Notices only add up, and a node's history is the latest that they lead to from its map. So there is no order of arrival to get right, and
no state that a crash can leave half changed.

**The notice comes before the map.** The first sketch had a node change its ID, and drop its links, as it took the notice. At 400 nodes that is 480,000 handshakes, and
every call that is on its way in a healthy shard is lost. Instead all participants first keep the notice, and only then does any map enter the new epoch. Both epochs lead to one history
meanwhile, so no envelope between them is dropped.

**A recovery that is broken off** needs no rule of its own. A node with only the notice is in the new history, and shuts the absent out. The next plan follows that
history, and has a later notice. A node that is listed by two recoveries which know nothing of each other goes with the later, unless its map has entered the other.

**A node that is shut out keeps running.** It used to exit, which under systemd is a loop of restarts, and left no way to recover from its side. Now it only drops the messages of
groups and leases. Ending its leases at once was passed over: a revoked lease never comes back, and they run out within 2 s.

**Where notices are kept.** With the credentials, as a member that loses its disk after a rotation could no longer check the old signature. In the data folder too, as credentials may be read-only.

**Which keys sign.** All that the operator's folder has. A side that missed a rotation trusts only the founding's, and an unfinished rotation cannot be finished without the lost members.

**Members' numbers are no longer skipped.** A forgotten member's number may be given again. Its map is of an epoch from which no notice lists it, so it links to nobody.

**Clusters that were recovered without a notice.** Their members must still take in a node with an empty disk, whose charter is older than that recovery. So where no notice tells, the node that is behind
decides: an empty one follows, and any other counts as shut out.

**A member that only the cluster file knows** stops the confirmation until it is named with `--give-up`. So does one that takes part and that the file no longer lists, until
`--keep` names it. The file is the one sign that the survivors missed changes of members, and a mistake now costs more.

## What we got wrong

**A member that joins after a rotation had no notice.** It cannot check the old signature, and links showed only the latest notice. Once the survivor was gone, nobody could tell the old
majority, and an audit saw both sides acknowledge writes in full reach of each other. Now a link shows all notices, and a node takes a member's word for those up to its own epoch, which cannot
shut it out. An inquiry also shows a machine the very notice that left it out, as it may trust neither the founding's authority nor the present one.

**Machines that were removed after an earlier release's recovery served again.** That release told them to stop. We had deleted that, and there was no notice to take its place. Our first answer was a step in the
upgrade, which is no fix. Now the answer to an inquiry carries such an epoch, signed by the member's own key, and the core treats it like an envelope of that epoch.

**The planted bug that opens envelopes of any history went uncaught** in `recover`: in none of 12 seeds at 3 nodes, nor at 10. In `forgotten-member` all 12 catch it.

**It is more code, and not less.** We expected about 900 lines to go, with tests, and 400 to come. Without tests, 716 went and 1,049 came. The rules for merging are gone, but
signing, keeping and spreading notices take about 450 lines, and the command's doubts about members another 100.

## Costs

- A member that was only switched off must be invited and filled again, and so must a whole zone that was down.
- `recover` needs the operator's secrets.
- The absent are removed, so their last wall clocks no longer help to outvote a wrong one. Two survivors whose clocks disagree refuse new schedules until one is set right or a third member joins.
- A recovery by an earlier release has no notice. Machines that missed one, and a later rotation too, still cannot be told.
- Each envelope carries a recovery epoch, which is 3 bytes until the first recovery.
- A member that neither answers nor refuses the connection adds up to 500 ms to another's start.

## Where notices are kept

A recovery begins with a signed *notice*, which lists the members that answered. Nodes keep it in `notices-1.json`, with their credentials and in their data folder, where a spare file holds room for it.
A node asks members for notices when it starts, and every 2 s while it lacks a link. That works after a rotation of the certificates too.
