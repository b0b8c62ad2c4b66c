# A backup went on while two recoveries met, and its restored keys wrote twice

**Found by** an independent audit of the operator's tools. Two halves of a cluster were recovered apart, and met while the later one was being backed up. The backup succeeded. After its restore, all 20 keys
that had run after the meeting wrote again.

**Cause.** A backup broke off only if the cluster's era changed, and a meeting with an earlier rival leaves that as it is. So a ledger's mark came from one history and its keys from the other, whose clock was behind.
New keys seemed to have ended before the mark and were left out. The row that says how far the keys were read then vouched for their claims, so they counted as expired. Before that row existed, such claims barred their keys.

**Fix.** Each page names the stretch of the log that its leader serves. The backup fails if that differs from the one in which the shard was marked.

**Not taken.** Comparing the era as keys know it. That comes from the map of the node that answers and not from the shard, and it can also change at a move, which a backup must outlast.

**Cost.** A number in each page. A backup during such a meeting must be run again.

**Test.** `a_backup_fails_if_two_recoveries_meet_between_its_passes`, in the simulator.
