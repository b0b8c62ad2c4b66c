# Rejoining: a replica whose disk is empty, damaged or old

## The problem

Raft assumes that a disk never forgets. A voter that comes back with an empty disk, or with a copy from
an hour ago, can vote twice in a term, or help elect a leader that lacks an entry which it had helped to
commit. The `raft` crate also panics when a heartbeat commits past the end of such a voter's log. And an
old disk cannot tell that it is old: the copy may even be from the same boot.

## Options

These were compared by argument, and the chosen one was then tested in the simulator.

| Option | Why not |
|---|---|
| A wiped node joins as a new voter: learner, snapshot, promotion | It does nothing for an old disk, which needs a second mechanism anyway. A pair cannot change its membership without the lost voter. |
| Every boot is a new voter | After a power cut no voter is left. |
| Peers remember each node's commit counter, and so prove a disk old | A peer's note of the counter becomes durable later than the entry that it vouches for. A power cut in between leaves no proof. |
| A restarted replica is silent until the leader commits an entry without it | Right, but it needs a leader. Kept as one of three ways. |
| A restarted replica asks all peers for their terms and logs | Right, but it needs every peer. Kept as one of three ways. |

## The choice

Voter IDs never change, and an empty disk is just the oldest possible disk. Every restarted replica is
silent until it is cleared, by a full roll call, by the leader's word, or by a timeout. Each gives it a
term in which it must not vote again and a *floor*: it votes only for logs that reach the floor. The header
of `consensus/rejoin.rs` has the argument.

The roll call needs no stored counters, takes one round trip, and covers both an ordinary restart and a
power cut of the whole cluster. It also lets a pair survive the loss of one disk, since the other disk
holds everything.

The timeout is the one place where a disk is taken on trust. Without it, one node down and another
restarted would stop a cluster of three until the first came back. The witness, a commit counter outside
the data folder, keeps that way shut for any disk that it proves old. What is left is a whole machine
rolled back, witness included, while every peer that knows better stays away for 10 s.

## What we got wrong on the way

- *A roll call of a quorum is enough.* It is for entries, but not for votes. The candidate that holds the
  forgotten vote may be the one peer that did not answer, and then one term has two leaders.
- *The floor is the best log reported.* The best log may end in entries that never committed. If its
  owner then crashes and loses that tail, or stays away, nobody can reach the floor and no leader is ever
  elected. So a reported position can fall but not rise, a lost disk's position is ignored, and a disk that
  seems whole forgets an absent peer's position after 10 s.
- *The 10 s start at boot.* A node that was cut off for 10 s would then trust its disk the moment that it
  met one uninformed peer. The wait counts only ticks in which a quorum answers.

## The price

The witness is a second sync in each durable commit; [store.md](store.md) says why. A group that
loses a quorum of its disks refuses, because nothing can say what the survivors missed. Only the operator can
[overrule that](backup-and-recovery.md).
