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
