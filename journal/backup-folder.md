# A backup replaces nothing

## The problem

A folder held one backup, and each run replaced it. That erased the only copy of something three times, in three ways:
[after a recovery](bugs/second-backup-erases-first.md), [after a second one](bugs/second-recovery-erases-backup.md), and
[after a cluster was put back in time](bugs/put-back-cluster-erases-backup.md). Each fix asked for more proof that the cluster still had
all that the old backup held: an era, then a number for each shard, then a note that every backup committed in every shard.

The proof still had a hole, which had an expected failure. And no proof helps in the commonest case: somebody purges a service by mistake,
the cluster rightly descends from its backup, and that night's run erases the last copy.

## The options

They were compared by argument, and the chosen one was then tested on real processes.

| Option | Verdict |
|---|---|
| Close the hole in the proof | It leaves the mistaken purge, and a backup goes on needing a commit just when disks are full |
| Tell operators to give a new folder each night | Copies all code each time, and the obvious command stays the dangerous one |
| Keep a few by default | Any number deletes something that nobody asked to delete |
| **Each run adds one, and only `--keep N` deletes** | Built. Nothing needs to know how two backups are related. |

The price is one copy of the rows for each backup that is kept, and that an old crontab fills its disk until it gets `--keep`. Each run says so.

## The layout

| Option | Verdict |
|---|---|
| A whole folder for each backup, with hard links to the packs | Needs hard links, which many shares for backups lack, and an index for each |
| One manifest that lists all backups | One damaged file would cost them all |
| Only `backup-N.json` | The simplest. But scripts that look for `backup.json` break, and an earlier `torpor` would take the first backup for the only one. |
| **The newest is `backup.json`, and is renamed when the next one comes** | Built. A folder of an earlier release is a folder with one backup, and needs no conversion. |

Between the two renames of a commit there is no `backup.json`, and the highest number is then the newest. All that takes room is written before
them, in a draft folder with a fixed name. So a run without `--keep` removes only that name, and never has to judge what is left over.

Times are shown and decide nothing. A clock that was ten years ahead for one night would otherwise make that backup the newest for good.

## Damage

A damaged manifest used to bar the next backup. Now it stands in nobody's way, but `--keep` must not take it for a good one: with `--keep 2`,
one bad night would leave a single backup. So it reads those that it keeps, as a restore would, and counts only the sound ones.
While a damaged one is kept, nothing says what it needs, so no rows or code are freed. A restore never falls back to an older backup by itself.

What the newest shares with older backups is read in each run, and is mended.

## What we got wrong

An independent audit damaged each file of a folder in four ways, and failed or killed a run at its calls to the file system. That found four holes, which now have tests:

| Hole | Fix |
|---|---|
| `--keep` read only rows. A backup with damaged code counted, and the last sound copy of some data went. | It reads the code too, each record once. That is one more pass over the folder's code in each run with `--keep`. |
| A new component needed a shared engine that only earlier backups had, so nothing read it. With that damaged, the run succeeded, and `--keep 2` left no backup that could be restored. | What new code needs is read before it is stored, and fetched again if it is damaged |
| One failed read of a folder's only manifest hid that it was another cluster's, and `--keep 1` deleted it | A run is refused if a manifest cannot be opened and no other tells whose the folder is |
| A manifest that was there under two names, as after a copy onto an earlier copy, counted twice | Backups are counted by their IDs |

## What remains of the notes

Logs and backups of format 3 have entries and a row for them. The entry now changes nothing, and nothing reads the row.

## Order, and interrupted restores

Backups are numbered as they are made, so no clock can change their order. `backup.json` is the newest, and is written last. If a restore is killed, the next one into that folder removes what it left, unless something there has changed since.
