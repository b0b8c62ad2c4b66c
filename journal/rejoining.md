# Rejoining: a replica whose disk is empty, damaged or old

## The problem

Raft assumes that a disk never forgets. A voter that comes back with an empty disk, or with a copy from
an hour ago, can vote twice in a term, or help elect a leader that lacks an entry which it had helped to
commit. The `raft` crate also panics when a heartbeat commits past the end of such a voter's log. And an
old disk cannot tell that it is old: the copy may even be from the same boot.

Up to 0.3, a restarted replica was believed after 10 s if a witness file agreed with its store. The production guide
puts both on one volume. On three real nodes we let n3 miss a deploy, put n2's volume back, and kept n1 away for 18 s.
The acknowledged deploy was gone, and a key had two successes. The simulator could not find that, because it put a
witness back only while all peers were there.

## Options

These were compared by argument, and the chosen ones were then tested in the simulator.

| Option | Verdict |
|---|---|
| A wiped node joins as a new voter: learner, snapshot, promotion | It does nothing for an old disk, which needs a second mechanism anyway. A pair cannot change its membership without the lost voter. |
| Every boot is a new voter | After a power cut no voter is left. |
| Peers remember each node's commit counter, and so prove a disk old | A peer's note of the counter becomes durable later than the entry that it vouches for. A power cut in between leaves no proof. |
| A longer wait, or the witness on another volume | The first only moves the limit. The second fails for a restored machine, and is not the default. |
| A restarted replica is silent until the leader commits an entry without it | Right, but it needs a leader. Kept. |
| A restarted replica asks its peers for their terms and logs | Right, but it needs nearly all of them. Kept. |
| Only those two | One node down and another restarted would stop a cluster of three, and processes restart far more often than machines. |
| A count of commits in memory that outlasts the process | No restored volume can put it back, and it needs no sync. It is gone after a reboot. Kept. |

## The choice

Voter IDs never change, and an empty disk is just the oldest possible disk.

- **After a restart** the witness in memory proves the disk current, and the replica votes at once.
- **After a reboot** the store marks every group as unproven, and the mark lasts until that group is cleared. So the
  witness vouches only for groups that were cleared since the boot, with no list of its own.
- **A leader or a roll call clears a replica.** Each gives it a term in which it must not vote again and a *floor*: it
  votes only for logs that reach the floor. The header of `consensus/rejoin.rs` has the argument. A full roll call takes
  one round trip, and lets a pair survive the loss of one disk. A partial one allows for one old disk that nothing shows.
- **Otherwise the shard waits**, and names whom for. `torpor cluster trust-disks` is the operator's word that no disk is
  old. It is the former timeout, given by somebody who can know.

### Where the witness lies

`/dev/shm` is the one place in memory that every user can write, and that systemd's sandbox passes through. `/run` needs
root or a login session. A second place as a fallback would leave a count behind that nobody raises, and that would later
vouch for a copy from its time.

The file names its data folder, because users copy clusters. A first draft went by cluster and node alone. A copy of a
`torpor up` folder would then have been old on every node, and two copies could not have run side by side. For the same reason
`up` removes its nodes' witnesses when it starts and ends. Each start of a node removes those whose folders are gone.

## What we got wrong on the way

- *A roll call of a quorum is enough.* It is for entries, but not for votes. The candidate that holds the
  forgotten vote may be the one peer that did not answer, and then one term has two leaders.
- *With four answers of five, only votes need more proof.* Entries do too. The silent replica may be a leader that
  still counts a forgotten acknowledgment. One more follower then commits an entry that no answer showed. So the
  roll call is held again in a new term, which ends that leader's. The scenario `forgotten-ack` loses an entry without it.
- *A forgotten vote is at most one term beyond the answers.* Raft's pre-vote is granted from any earlier term, so a
  candidate can run far ahead of its voters. A replica now enters the term before, durably, before it grants one.
- *The floor is the best log reported.* The best log may end in entries that never committed. If its
  owner then crashes and loses that tail, nobody can reach the floor. So a reported position can fall but not rise, and
  a lost disk's position is ignored. If the owner stays away, the shard names it and waits. Leaving its answer out is not
  safe even with four others: it may have committed an entry after they answered.
- *A cleared disk is whole.* It may lack code that it helped make durable. Its node is ready only once it has that code,
  or none has come for 10 s. It votes meanwhile.

## The price

A reboot of one node of three while another is down stops their shards until that one returns or the operator speaks.
A group that loses a quorum of its disks refuses, because nothing can say what the survivors missed. Only the operator can
[overrule that](backup-and-recovery.md).

The witness on disk was a second sync in each commit. It is now a write to the page cache, synced about every 2 s. These
are 500 keyed calls, one at a time, on one node with ext4 on a virtual disk, as counted by `strace`:

| | Commits | Syncs of the store | Syncs of the witness |
|---|---|---|---|
| 0.3 | 1,000 | 1,003 | 998, of 0.40 to 0.48 ms each |
| Now | 1,000 | 1,000 | 0 or 1 |

So the second sync was nearly half of a commit's time on the disk, and 0.8 to 1 ms of each keyed call.

## The roll call's rule

In a *roll call*, a node asks the other replicas what they have. The answers are enough if the replicas that are silent or have lost their disks, plus one old disk, are fewer than a quorum.
They are also enough if all answer, and fewer than a quorum have lost their disks.

A shard's only replica asks all other members instead, as its disk may be from before they took the shard over. So after a reboot it waits for those
that are invited or drained, and down. If it is the root's only replica too, as during a first growth or after a drain down to one node, the others may have missed that. It then waits even while they run.
