# A leader with a slow disk

[One rule for health](health.md) has replaced this one.

## The problem

Followers can commit an entry without their leader's disk, but the leader applies it, and so answers, only once its own
disk has it. A leader stepped down only after one write had taken 5 s. With syncs of 300 ms to 4 s it led on, and 34% of
keyed calls failed, although a quorum of healthy disks stood by.

## Options

These were compared by argument.

| Option | Verdict |
|---|---|
| A lower limit for one write | Where all disks are slow, no leader would last. |
| Step down when the followers commit ahead of the leader's disk | Equally slow disks are out of phase, so each is often a whole sync behind. |
| Apply what a quorum has, before the leader's own sync | The store's rows would run ahead of its log, and every recovery would have to allow for that. |
| Compare sync times, and transfer the lead | Chosen. A transfer also needs no election timeout. |

## The choice

Each node advertises one number: what its last eight syncs took together, plus the age of the one that is running. A
leader transfers each of its groups once that is 1 s or more and over four times a ready follower's. All replicas sync
the same entries, so their sums rise together when all disks slow down. One sync that hangs shows after 1 s, and syncs of
300 ms after four.

With that alone, 11 of 60 seeds moved the lead just as all disks recovered: a follower had made eight quick syncs while
the leader was still in its last slow one. So the advertised number falls only by half in 2 s. That made it 0 of 60.

Two more rules prevent needless moves. A leader whose latest sync was quick stays, whatever its sum still says. And the
lead goes back to a group's first replica only if that one's disk is not slow.

The scenario `slow-leader` checks the 3 s, and that no election follows in a minute beside one slow disk, in 20 s with
all disks slow, or when they recover. On real processes, a test slows one node's syncs with `strace`.
