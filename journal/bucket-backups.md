# Backups in a bucket, and nodes that fill themselves

## The problem

With the manual's nightly backup, a lost region cost a day of data. Each backup stored all rows again, so more of them filled the disk.
And a restore wrote every replica on one machine: an operator who tried 0.5.0 put that at 3.6 TB and 75 minutes for two million services, before copying any folder.

## What is sent

The options of this page were compared by argument, unless they have figures.

| Option | Verdict |
|---|---|
| Ship each shard's log | Loses seconds and reads little. But groups change at each move, a replay needs every release's rules for ever, and only the walk makes keys fit their writes across shards. |
| Ask each shard for the rows that changed | The store finds those by reading all rows too, and would need a pin that lasts from one backup to the next |
| **Walk all rows, and send only the pages that the bucket lacks** | Built. No node keeps any state for it, and each backup stands alone, so any can be deleted. |

A page ends before a row whose key hashes below its size, so about every 256 KiB, and a change moves no other boundary. It also ends with each kind of row, so that outcomes of keys share no page with generations.
Code goes into bundles of 16 MiB, as two million objects would take two million requests. A bundle that is over half unused is forgotten, so the next backup sends its live records again, and it goes with the last backup that names it.

The folder keeps its format, though one format for both was the plan. Its packs free single records on a full disk, and earlier releases' folders take further backups. The two share the walk, the manifest and all that reads a backup.

## No lock, and no backup that only looks whole

| Danger | Answer |
|---|---|
| One command deletes an unnamed object just as another decides not to send it | An object's name has the number of the backup that sent it. Backup N uses only N - 1's objects and its own, and a deletion after N touches none above N. |
| Two commands write manifest N | A conditional write, which is then read back. That also settles a write whose answer was lost. |
| An object of an earlier backup is gone or overwritten, and each later one names it | Each reference has the size and a hash of the ETag, and one listing before the manifest compares them all. Reading the objects again, as for a folder, would take hours. |
| Somebody who can write the bucket replaces native code | Records' own checksums find only damage. So each has a SHA-256 under the manifest, and a node signs that with the key of secrets. The command never holds that key. |

`object_store` asks a cloud's metadata address if it is given no credentials, and guesses Amazon's endpoint. So the command passes both itself, and fails if it lacks one. It is built without its own HTTP client and AWS's cryptography, on the hyper and ring that nodes have.

## The metric

A listener in the command would need a scrape target of its own, and a nightly backup has no process to scrape. So the command tells the node that it has reached, and the alert takes the maximum over nodes and over a day.
A row in the root would outlast restarts, but a backup must work on full disks, so it writes nothing.

## Each node fills itself

The founding leaves a plan in each data folder: the manifest's checksum, and the time that all replicas must share. It reads only the indexes and the pages with tokens.
Filling could have been the first step of `node run`. But nodes finish at different times, and the root would mark the slow ones dead and rebuild them. A node would also keep the bucket's credentials.

A drill uses the pause that a leader already has while it hands over. It is a key of the node's file and no row, so a backup of a drill restores as any other.

## Figures

Three nodes, the commands and SeaweedFS 4.18 shared three cores, in a debug build, on a machine with a load of 130 to 240. So times of CPU mean more than the others.

| What | Figure |
|---|---|
| 20,000 idle services, 135,000 rows: a further backup | 0.75 and 0.90 s, and 45 and 121 KB sent. A first one sent 38 MB. |
| 200,000 services, 1.28 million rows: a further backup | 5.2 and 5.9 s, and 1.1 and 0.7 MB sent. The command took 2.8 s of CPU, and the nodes 7.8 s, with an audit by the load tool beside it. |
| 20,000 services at 500 calls a second | The newest backup was at most 15.6 s old. Each sent 0.5 to 0.8 MB. |
| Their p99, alone and beside backups | 18 and 34 ms, 16 and 32, 72 and 103. **The target of a fifth more is missed.** The phases were 5 s with one backup, so backups ran three times as much of the time as by default, and on the nodes' cores. |
| One node restores 600 MB of files | 1.2 to 1.3 s, nearly all of it CPU. Writing as many zeros took 0.21 to 0.27 s, so that is **a fifth of this disk's speed**, where the target is 70%. |
| Twelve nodes restore the 200,000 services | 27 s for 926 MiB, with 62 s of CPU. The founding took 0.3 s. Rows are the limit there, and not the disk. |

| Tried | Gain |
|---|---|
| Reserving an answer's buffer by its length | None that this machine could show: 1.8 to 2.2 s against 1.8 to 2.5, in three pairs |
| Writing code and rows on two threads | Taken out again. With all cores busy it could gain nothing here, and two readers of one file broke a test that feeds a restore through a pipe. |

### At the target's size

These are linear estimates, for two million services of 350 KB on 400 machines.

| | Estimate |
|---|---|
| The first backup, 700 GB at the 150 MB/s that was measured | 80 minutes |
| A further one, at 230,000 rows a second | About a minute, so the newest is up to two minutes old |
| The same with an hour's outcomes at 30,000 keys a second, two rows each | **About 17 minutes.** One command reads all rows, and most pages of outcomes are new each time. |
| A restore: each node reads 9 GB of code and writes 3 million rows | About a minute for a node. All read 3.6 TB, so a store that gives 100 Gbit/s takes five minutes. One machine took 75. |

## What a test through a faulty proxy found

| Fault | Cause | Now |
|---|---|---|
| One bad read of a manifest or an index made `--keep` delete the objects of a sound backup, which stayed in the list. A daily backup went whole, with no warning. | What could not be read named nothing | An object's name has the number of the backup that sent it, so all up to that backup's number stay. Deleting nothing at all would let one damaged daily backup fill the bucket. |
| A command reported a backup that had no objects | While its manifest was under way, a rival made that number and the next, and deleted the first. So the conditional write succeeded. | The command lists the manifests again, and withdraws its own if there is a later one. The newest is never deleted, so that always shows. |
| A node with no key made backups that a restore with the key calls altered | The signature was optional | The backup fails |
| A drill fired ticks and ran jobs once it had grown | Only founders got the setting | `node invite` asks a member for it. A note from the founding would outlive the drill, and stop a real cluster's schedules. |
| `tenant restore --replace` failed, was run again, and had lifted a hold | The purge ends the hold, and only the first run knew of it | A run that fails sets the hold again. One that is interrupted says so. |

Sixteen backups ran beside kills, freezes and growth from three shards to seven. The twelve that were restored had every acknowledged write, and each key fitted its write.

## What is left

- The walk reads four shards at a time in one process. More processes, or shards that send their own pages, would make its time fall with the cluster's size too.
- Nothing paces the rows. Spreading a backup over its interval should lower its cost to callers' p99.
- A node whose shard is a part of one in the backup reads all rows of that one, though only its own code. From three shards to twelve, each node read four times the rows that it kept.
