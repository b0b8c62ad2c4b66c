# The store: trusting a disk only as far as it can be checked

A replica that forgets a vote or an entry without knowing it can break every promise. So the store has two jobs: commit
all of a node's groups at once, and say on opening whether the disk may have forgotten anything. It runs on redb 5,
whose storage backend lets the simulator run the same code.

## Damage while running

redb verifies its page checksums only when it opens a file. Three ways to catch later damage:

| Option | Catches | Misses |
|---|---|---|
| A checksum on each value and its key | A changed value, also one changed in memory | A changed key, count or pointer, which makes a row look absent. redb also copies a damaged page under a fresh checksum. |
| A checksum beside each page on disk | Any changed page | Not built: it breaks page alignment, and needs its own story for torn writes. |
| A hash of each page, kept in memory | Any page that differs from what was written, or from what redb verified on opening | A change in memory |

The store uses the first and the third. With the first alone, the test that flips bits under a running store fails.
The hashes take 8 bytes per 4 KiB page, which is under 3 bytes per service.

Opening also checks every value of every group's rows. Otherwise a value spoilt in memory would pass redb's check and
stop the node again after each restart. What that scan costs was lost in the noise: 0.88 s to open without it, and
0.68 to 1.2 s with it.

A damaged database is given up, so only known damage may count as damage. redb reports a bad header as an I/O error,
so the error's type cannot decide. The store wraps each error of the real file on its way into redb and unwraps it on
the way out. A test fails every single call in turn, with the very error kind that redb uses for headers.

## One phase or two

With one phase, redb takes damage to the last commit for a crash and undoes it, and the test that flips bits in a real
file fails. Two phases cost one more sync, which did not show here: 0.67 ms for a durable append with one phase, and
0.51 to 0.90 ms with two. The witness adds a third sync. On a disk with slow syncs, all three will show.

## Whose file is it

redb writes to every file that it opens, and would call a newer redb format corrupt. An identity stored in a table
would therefore change another node's file before refusing it, and could set a newer one aside. So the format, cluster
and node are in a checksummed label on the file's first page, and redb sees only what follows.

## The witness

The witness counts durable commits outside the data folder, after each is synced and before it is reported. A database
behind it is old. The plain version of this has a hole:

1. Commit 11 reaches the database, and the node crashes before the witness has it. Someone copies that database.
2. A copy at commit 10 is put back. It is level with the witness, and rightly trusted.
3. The node makes and reports a different commit 11.
4. The first copy is put back. It is level with the witness, and has forgotten a reported commit.

So every open first raises the witness to the database, then spends one number on a commit that promises nothing. For
an old database, that same commit marks every group as lost. The count carries on across a wipe.

We first held that a missing witness proves nothing, and trusted the disk. An audit of real clusters lost
acknowledged deploys that way twice, each time with the one informed peer away for 15 s:

- A backup of the data folder was put on a new machine, which had no witness.
- A machine was replaced, so that its new witness counted from zero. Later an old copy of its data was put back, and was
  *ahead* of the witness.

Now a database is trusted only if it is level with its witness or one ahead, and a new witness starts at a random count.
Without a witness, a replica is not marked lost, since a witness volume that fails to mount on every node would then
end the cluster. It only gives up the timeout of [rejoining](rejoining.md), and waits for a leader or for all its peers.
The simulator missed both cases because its faults were written around the same assumption.

Not detected: a witness that is put back together with the data.

## Closing

redb commits once more when it is dropped, also to a file that has just failed. The store cuts it off from the file
first, so every start is a recovery and there is only one path to test. Applied entries that were not yet durable are
applied again from the log.

## What the tests missed at first

All tests passed on their first run, so seven safeguards were removed one at a time. Three removals went unnoticed:

- **One witness slot in place of two.** The test disk tore writes into 32-byte pieces, and a label's count and checksum
  share such a piece. It now tears into 16.
- **No scan of values on opening.** It now has its own test.
- **No request to redb to check on opening.** redb checks anyway after an unclean stop, which every stop is. The request
  stays, so that the check does not rest on that.

Failed syncs and a full disk are tested on the in-memory disk only. That opening drops what Linux cached after a failed
sync has no test on a real device.

## Figures

`cargo run --release -p torpor-store --example measure -- <empty folder>`, with 100,000 services in one group and a
32 MiB cache. Four runs on ext4 on a virtual disk, on 32 cores shared with builds (load 18 to 37). Each time includes
building its commands.

| | p50 | p99 |
|---|---|---|
| Durable append of one upload and deploy (three syncs) | 0.51 to 0.90 ms | 0.83 to 1.3 ms |
| Non-durable apply of the same | 68 to 95 µs | 120 to 177 µs |
| Durable append and apply of 250 of them | 20 to 24 ms | 28 to 57 ms |
| Read of a route, spread over the services | 3.0 to 3.3 µs | 10 to 16 µs |
| Read of the same route again | 1.6 to 1.7 µs | 1.8 to 3.1 µs |
| Open, from a cold page cache | 0.68 to 1.2 s | |

The file takes 1,426 bytes per service, with each deploy's receipt still in it.

Opening reads every page in use, so it grows with the data, and leaves the file in the kernel's page cache. The reads
above therefore never wait for the disk, and neither does the first route lookup after a restart.

On tmpfs with 250 services, which is close to what a simulated disk costs, opening takes 0.37 ms and a commit 35 to 41 µs.
