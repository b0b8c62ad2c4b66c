# Old code that has filled a folder of backups cannot be freed

**Found by** an independent tester of the operator's tools.

**How it showed.** Backups without `--keep` fill a disk, each with new code. After the older ones' files are deleted as the manual says, every `backup --keep 1` still finds the disk full.

**Cause.** Code is collected only after a new backup is whole (`backup/take.rs`).

**Fix.** A run that finds the disk full frees all that no manifest names, and tries once more. Doing that before each run would read all kept code each night, and drop what a run that was broken off had copied.

**That was not enough.** A tester of the fix found that a pack which is 70% live was never rewritten, so its garbage stayed. That run now rewrites each pack that has any garbage, unless a copy links to it.
Where there is no room to move anything, it [hollows the pack out](full-disk-cannot-collect.md).

**Cost.** A run on a disk that is too small fails twice, and may rewrite most packs in between.

**Tests.** `a_run_that_finds_its_disk_full_frees_the_code_of_backups_that_were_deleted`, and `a_run_that_finds_its_disk_full_frees_code_that_is_a_small_part_of_its_pack`.
