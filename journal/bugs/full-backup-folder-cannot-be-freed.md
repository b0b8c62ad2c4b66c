# Old code that has filled a folder of backups cannot be freed

**Found by** an independent tester of the operator's tools.

**How it showed.** Backups without `--keep` fill a disk, each with new code. After the older ones' files are deleted as the manual says, every `backup --keep 1` still finds the disk full.

**Cause.** Code is collected only after a new backup is whole (`backup/take.rs`).

**Open.** No fix was tried. Code that no manifest names could be collected first.
