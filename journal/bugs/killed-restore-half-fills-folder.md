# A restore that was killed at its end left an existing folder half full

**Found by** an independent audit of the operator's tools, which killed `cluster restore --out` at each of its 25 renames. After 4 of them, some nodes' folders were in place and `cluster.json` was not. The next restore refused the folder as not empty.

**Cause.** A folder that exists may be a mount point, so the finished entries are moved into it one by one. Nothing said which entries were a killed command's. `cluster init` and `node join` use the same code.

**Fix.** Before the moves, the hidden folder gets a list of all files, with their lengths and times. The next command takes back what was moved, and so does one that fails among its moves. It takes nothing if anything differs from the list: a node may have been started on a moved folder, and then has data that no backup has.

**What failed.** The hidden folder was called `.partial`, and was now removed before the target was checked. An audit of this fix lost a folder of that name which another program had made. It is `.torpor.partial` now.

**Not chosen.** Letting the next command finish the moves. It may have been given another backup, or other members.

**Cost.** One sync for the list, and one for each move.

**Tests.** Those in `server/src/setup/staging.rs`.
