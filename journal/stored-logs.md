# Logs on the node's disk

**The problem.** Guests' lines lay in the core's memory, 1 MiB for a service, and records of calls in the history's, for an hour. A rolling restart erased both.
An operator who was asked what a service had logged yesterday had to build a store behind the export.

**What must hold.** No call waits for the log. A flood erases nobody else's history. A dormant service costs no memory. A reader is told of each gap.

## Making room

| Way | Why, or why not |
|---|---|
| One ring of fixed size, with a shared rate of writing | A ring drops the oldest, whoever wrote it. To keep a day in 1 GiB, the whole node could write 12 KB a second. One service with 100 lines a second would be cut on an empty disk. |
| Rings in tiers, by a tenant's rate | A flood still erases the others of its tier, and each tenant's history gets holes that are hard to explain |
| Carry light tenants' entries forward as the ring turns | Their numbers then no longer rise from segment to segment, so a follower could skip none |
| **Segments as files, and a pass that cuts the largest tenants down to one level** | It wastes no room, and keeps the order. It can rewrite a segment up to seven times for its size in new entries. |

The pass begins at seven eighths of the bound and ends at three quarters. It first counts each segment's accounts and then cuts, one segment at a step, and rests three times as long as it works.
A service that fills a 64th of a segment has an account of its own there, so that it does not erase its tenant's other services either.
Records of names that may be invented have one account together. Small neighbours are merged, or a flood would leave a file a second.

Files are not allocated ahead. The bound follows the disk's free room, so the store's own rules for a full disk need know nothing of logs.

## Reading

Memory has about 120 bytes for a segment, and nothing for a service. Each segment's Bloom filter stays in its file, and a test reads one block of 64 bytes, which has its own checksum.
A filter of fixed size in memory would have filled up: one segment can hold 10,000 services, and a read would then expand a block of every segment.

A cursor is a number on each node. Numbers go on from the wall clock's microseconds at each start, so that those which a power cut has lost are not given out again.
Segments name the number after which they begin, so a missing file shows as a hole. An excerpt ends before a loss, which puts each gap in its place.

Lines and records have a log each, as a busy service's records would otherwise push out its own few lines. Readers take turns by tenant and are charged their time.

## Secrets

A record's path is masked only when it is shown, because its entry knows no secrets. So the files would have held every webhook's secret. All blocks are sealed with the key of secrets, which also serves as their checksum.

## What went

The core's table of lines, its way through a switch as JSON, and the history's records with their thinning. The core's turn now only passes lines on.

## Tests, and what they found

`crates/logs` has 400 seeds of writes, floods, kills, power cuts, flipped bits, full disks and jumps of the clock. Each follower must see no entry twice, and no skip without a gap.
The simulator's nodes use the same code, and `call-records` reads all pages after each node was killed.

- A tenant with very many loud services left a note of loss for each, in no account. Those notes filled the bound, and the oldest segments then went with a quiet tenant's lines. A tenant now has 16 such notes in a segment, and then one for all.
- Pages of records first broke ties by the number on the node. Nodes that start together give out the same numbers, and two seeds of 20 skipped a record. A hash breaks them now.
- Without its records, the history passed its bound on memory. Their room had hidden that its estimate left out the growth of a series.

Three tests had made a gap by passing 1 MiB, which is now kept. One floods a node with no room on its disk instead. The console's two drop the lines from the node's answers.

## What a second reader found

A follower of 39,000 numbered lines saw none twice, and no skip without a gap, through stops, kills, a freeze and an emptied disk. It found these:

| Find | Cause, and the fix |
|---|---|
| No gap showed after the switch from 0.5.0, or if only `logs` was removed or put back | The mark of a clean stop lay in the folder that it vouched for. The last numbers now lie beside it, in `logs.closed`, and a start uses them up. |
| A subfolder in `logs/lines` silenced the node | Opening could fail, and the thread then took no reads. It cannot fail now: what it cannot list is a gap. |
| On a full disk, a flood erased 240 of a quiet tenant's 261 lines | A table that could not be written was dropped whole, and so was the oldest segment. The table is now cut by the usual rule, and a rewritten segment takes its own room. |
| A tenant erased its held service's lines in 17 s, from 150 services that each stayed too small for an account of their own | They shared one account with it. Services now share one only with those that write about as much, within a factor of two. A tenant still displaces its own lines if it runs many services that each write as little. |

If the end of the oldest segment is damaged, its gap has the cause `overflow`, and not `damaged`.

A node that joined had no note of a first start, and so showed a gap. `node join` cannot write that note, as the same token makes a lost machine's folder again. So a node with a new store goes by the members that it asks before it starts: it has lost nothing if all say that it was never heard.

The console's two tests of gaps no longer reached from the node to the page, so a third kills a real node. That a former owner's records leave the disk is checked in `crates/logs`.
