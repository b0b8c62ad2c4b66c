# Collecting code

## The problem

Nothing was ever deleted: not an upload that was never deployed, nor the code of a generation that left the history,
nor that of a shard that moved away. Deleting is dangerous because code travels outside the log. An upload counts a
replica's copy toward its quorum *before* any row names it, and that replica's rows may be behind by any amount.

## Two steps

The log decides which service may name which component. An upload, or a generation that leaves the history, notes the
component as possibly unused. A later `Collect` entry reads that service's history, and deletes the row if nothing names
it. Deploys and rollbacks are entries of the same log, so they cannot race with it.

Each node then compares its packs with all its rows, by itself.

| How a node finds garbage | Verdict |
|---|---|
| A count of rows for each digest | Not built. It costs a write for each upload, and snapshots, splits, moves and restores would each have to keep it right. |
| Mark and sweep over one view of all rows (chosen) | It knows nothing of how rows came or went, and it also finds code that is missing. It costs a scan, so the pause is a thousand times as long as the last sweep. |

## The fence

A round begins with the node keeping whatever is pushed, fetched or named from then on. What about a copy from before?

| Option | Verdict |
|---|---|
| Keep whatever is younger than some age | Wrong: an entry can commit, or reach this replica, at any later time. |
| Wait out the longest upload, then commit and apply a barrier | Safe if all nodes agree on that time and no entry node freezes before it asks. But 80 s is longer than a simulated run, so sweeps would never reach it. |
| The barrier refuses older uploads (chosen) | `Collect` says for how long its sender has been keeping code, and `Record` says how old its pushes are. Both are compared in group time, which never gains. So any wait is safe, and the simulator uses 0.6 s. |

The node sweeps once it has applied its own `Collect` in each of its groups, as learner too. The planted bugs
`NoUploadFence` and `CollectWhileBehind` each remove one half of this. Random faults caught the first within 100 seeds,
and did not catch the second in several hundred. It needs a bare quorum of copies and a disk that is seconds behind, so it has a
scenario of its own. Once random seeds had more to choose from, 1,000 of them missed the first too. So that scenario now also freezes an upload.

## What had to be added

- Entries of version 0.1 must have the same effect on a replica that applies them after the upgrade. So nothing is noted
  until a group has applied one of the new entries, and older rows are then noted a page at a time.
- The scenario's last check, that only named code is left, failed 5 seeds of 600. The rows of a snapshot that was given up
  stayed staged until the next restart, and kept their code. A replica now drops them.
- A replica could want code for ever, if its row was deleted and every peer had collected it. A failed fetch now has the
  store look whether the row is still there.

## The pause in a soak

In an hour's soak the disk's peaks rose from 470 to 900 MiB. The pause was a thousand times the last round, and that
time includes rewriting packs and waiting for a busy machine. So a round with much garbage puts off the next, which then has more. Only the
cap of 36 pauses bounds that. We inferred this from the times of the rounds, and did not time the rounds themselves.

A round that frees room is now followed by the usual pause. In [two more soaks](earlier-figures.md#a-one-hour-soak), the disks ended at 474 to 624 MiB.

## A group that the node has not heard of

A node commits no fence in such a group. We first thought that this needed a whole round without the new map. But a member
that joined later and then loses its disk starts from a map in which it holds *nothing*, so its round has nothing to wait for.
`unaware-replica` has an upload count on such a node, and showed it dropping one of the only three copies.

A node now collects only once it [knows all its groups](placement.md#the-root). After that it cannot become a replica
unawares, since each future replica must first report to the parent's leader. The planted bug is `CollectUnawares`.

An audit also found that the simulator excused missing code from one retention period after the *run's* start, which was nearly
always. It now counts from the start of that component's last acknowledged upload, and for a history from the delete. No seed failed.
