# The store: trusting a disk only as far as it can be checked

A replica that forgets a vote or an entry without knowing it can break every promise. So the store must say on opening
whether the disk may have forgotten anything, and must never believe a damaged byte. It must also open within 3 s with
2 million services, and take 100,000 ledger entries a second on every replica. The simulator runs the same code.

## Why redb went

The first store was redb 5 (commit e904c40). It missed both figures, for reasons that no setting changes:

- redb verifies its page checksums only while it opens a file. Later it follows a damaged page to a wrong or missing
  row, or copies it under a fresh checksum. We caught that with a hash of each page in memory, but those hashes came
  from reading every page on opening: 0.68 to 1.2 s for 100,000 services, and growing with the file.
- Keys start with a hash, so each row of a commit lands in its own leaf, and costs a page. Appending and applying 500
  entries took 20 to 24 ms.
- With one phase, redb takes damage to the last commit for a crash and undoes it. Two phases and the witness made three
  syncs in a row.

| Option | For | Against |
|---|---|---|
| redb with quick repair, and the page hashes in a file beside it | Opens at once | The hashes need their own story for crashes. Does nothing for writes. |
| redb behind a write-ahead log, applied in large batches | One sync per commit | Once the ledger outgrows the cache, a batch of random keys still reads and writes a page per row: 200 MB/s per node at 50,000 calls a second, by arithmetic. Does nothing for opening. |
| `fjall` or `raft-engine` | Kept by others | They open files and start threads themselves, so they cannot be simulated |
| Our own journal and sorted runs | Both figures follow from the layout | About 2,000 lines that must never be wrong |

The first three were weighed by argument, and only the last was built. What made it bearable was the old store's tests,
which fail every single call to the disk in turn and tear what was not synced. They needed few changes.

## The layout

**The Raft log is the write-ahead log.** A durable commit appends one record with the new entries, and with how far each
group has applied. Applying changes only memory, and a recovery applies the same entries again. Journaling the rows
instead would have written each outcome twice.

**Whatever points at bytes holds their checksum**: the root that of the manifest, which holds those of the runs'
directories, and so on down to each 4 KiB block. A lost, stale or misplaced write is then as visible as a flipped bit,
whenever the bytes are first read. Opening reads the votes, the logs and the directories, so no vote rests on unchecked
bytes, and no row. The journal's frames are chained by their checksums. Damage there looks like a torn end, but leaves
the database behind its witness.

**Damage found later** stops the node, after a note in the file that makes the next start set it aside. A slow scrub
looks for it while the peers can still help. Only a failed checksum counts: a row that passes its checksum and cannot be
decoded would be the same on every replica, and setting all of them aside would turn a bug into a loss.

**One tree for each group and space.** The ledger's churn never rewrites the catalog, a lookup meets only runs of its
own kind, and installing a snapshot or moving a shard renames trees.

**Filters hold key prefixes.** A route is the first row of a scan, because its key ends in the generation. A filter of
whole keys could not answer for it, and every run would cost a read.

**The index of expiry times is a queue**, which is the worst case for such a tree: each sweep would pass over all the
deletions of earlier sweeps. Each tree remembers a key before which it has no row.

**One file.** An operator's copy, and the simulator's, then cannot mix a journal of one age with runs of another. The
journal is written with `RWF_DSYNC`, which waits for its own pages and not for a merge's.

Given up: the old store put a checksum on each value in memory, too. A bit that flips in a memtable now reaches the disk
unnoticed. A store with a larger ledger than its 32 MiB of filters cover reads filters again for each new key.

## A ledger of ten million keys

`examples/ledger.rs` claims and records new keys in five shards, for 2,000 services. We expected the filters to outgrow their cache, and they
did not yet. A profile showed two other things. Each entry read its service's usage three times, each time from a block of 200 tiny rows.
And each new key was sought in each run by a binary search that followed a pointer at every step.

A tree now remembers the last row that it read from its runs, a block has at most 48 rows, and a run keeps the heads of its segments' last keys side by side.
The three were measured together, with one run each on a crowded machine.

| µs of one replica's CPU for a key | Up to 160,000 keys | 0.6 to 1.3 million | 5 to 10 million |
|---|---|---|---|
| Applying, before | 20.2 | 24.3 | 33.2 |
| Applying, after | 11.7 | 14.2 | 19.0 |
| Checkpoints and merges, after | 5.8 | 10.1 | 11.1 |

Ten million keys still cost each of five replicas 12 µs more than few, as there are more runs to ask and to merge. One filter for a whole tree would remove the first part, and was not built.

## Whose file is it

The format, cluster and node are in a checksummed label on the file's first page. Nothing is written before both the
database and the witness are known to be this node's, and a newer format is told from damage. Format 3 differs from 2
only in its kinds of rows, so the label is rewritten in place, after a spare beside it has been synced.

## The witness

Two witnesses count durable commits outside the data folder, after each is synced and before it is reported. One lies in
memory and can prove a database current. The other lies on disk and can only prove it old. [rejoining.md](rejoining.md)
says why there are two, and what they cost. The plain version of a count has a hole:

1. Commit 11 reaches the database, and the node crashes before the witness has it. Someone copies that database.
2. A copy at commit 10 is put back. It is level with the witness, and rightly trusted.
3. The node makes and reports a different commit 11.
4. The first copy is put back. It is level with the witness, and has forgotten a reported commit.

So every open first raises the witness to the database, then spends one number on a commit that promises nothing. For
an old database, that same commit marks every group as lost. The count carries on across a wipe.

After a reboot the same can happen with whole histories: an old volume counts up again to the number of a newer copy. So
a database that nothing vouches for skips a random number of commits, up to 2^40.

We first held that a missing witness proves nothing, and trusted the disk. An audit of real clusters lost acknowledged
deploys that way twice, each time with the one informed peer away for 15 s: a backup of the data folder was put on a new
machine, and an old copy was put back that was *ahead* of a new witness. The simulator missed both, because its faults
were written around the same assumption. A database without a witness is not marked lost either, since every power cut
would then end the cluster. It waits for its peers.

## Closing

A store is never closed. Dropping it writes nothing, so every start is a recovery and there is one path to test.

## What we got wrong

- *The file can shrink when its end is free.* Its end hardly ever is: some small run written after the large one stays
  there. Free stretches are now punched out when writes pause, so the file keeps its length and gives back its blocks.
- *`O_DSYNC` is `O_DSYNC`.* In rustix's Linux backend that flag has the value of `O_SYNC`.
- Of the first store's tests, all passed on their first run, so seven safeguards were removed one at a time. One
  witness slot in place of two went unnoticed, because the test disk tore writes into 32-byte pieces, and a label's
  count and checksum share such a piece. It now tears into 16.

Ten safeguards of this store were removed in the same way, among them three syncs, the second root and the keeping of
deletions. The store's own tests caught all ten.

*A failed sync is reported to whoever needs to know.* Linux reports it once for each open file. A merge and a commit shared
one, so the merge could take the commit's error, and the commit be reported though it was lost. Each kind of sync now has an
open file of its own, which it uses in turns and never after a failure.

The test suite has failed syncs on the in-memory disk only, because real ones need root. A full disk has [its own entry](disk-space.md). Once, by hand, a
single node ran on ext4 on a loop device, under deploys and keyed calls. Each round ended with the file system's shutdown
`ioctl`, which drops all that is unsynced, and a new mount. Then every acknowledged service was called, and the 300 latest
outcomes and 200 older ones were replayed.

| Before the cut | Rounds | Services | Outcomes recorded | Lost |
|---|---|---|---|---|
| Nothing | 25 | 3,971 | 15,675 | None |
| The file system fills up | 6 | 633 | 6,196 | None |
| The device fails its writes, and `e2fsck` runs afterwards | 6 | 1,516 | 7,517 | None |

A loop device has no cache to lose, so this says nothing about a disk that ignores flushes. That opening drops what Linux
cached after a failed sync is still untested, since each new mount emptied the cache.

[docs/performance.md](earlier-figures.md#the-store) has the figures.
