# Ticks ran twice after a restore at which some clocks were right

**Found by** a tester who checked records of real nodes against the promises.

**How it showed.** The old cluster fired for 20 s after its backup. About 14 ticks ran again if two of three new nodes were 15 s behind. They also did if only the command's clock was behind, and the nodes' went back later.

**Cause.** A quorum outvoted the command's clock even if another node bore that out. And only the earlier of the two times barred its ticks for good.

**Fix.** Schedules wait for the command's time, unless no clock that counts has reached it. A replica that was never heard gets 5 s: waiting for it without end let one wrong clock hold all ticks back. A tester then started the one right node later, and ticks ran twice. So a lead of up to a minute is waited out. The nodes' time bars its ticks for good if it is up to a day ahead of the command's, or up to a minute on a single node.

**Cost.** If the command's clock was ahead, schedules wait while a node shares its error. The leader logs that. A quorum that is up to a day ahead at a restore or a recovery makes the ticks of that long missed.

**Open in 0.6.0.** Ticks could still run twice if only one clock is right: the command's while all nodes are behind, or a minority's while the command and the quorum are. The nodes then see exactly what they see when that one clock is ahead,
and one wrong clock is promised to hold no tick back. So the two promises conflict. The same goes for a command that is further behind than the bounds above, if the nodes' clocks go back later.

**No rule keeps both.** Say that the command reads 12:10 and all nodes 12:00, and the backup is from 11:00. If the command is right, the old cluster may have fired the tick of 12:05, which must not run again. If the nodes are, it has not, and must run.
The backup ends before either time and the old cluster is gone, so nothing else differs. Waiting for the latest clock would settle the first case, but one clock that is a year ahead would then stop all schedules for a year, and one wrong clock is by far the likelier fault.
Only the operator could say which is right, by setting the clocks before the restore.

**Decided since.** A tick that runs twice breaks a promise for good, while one that is held shows in the log and can be mended. So after a restore no clock is outvoted.
Schedules wait until the shard's time has reached the command's, and what the foremost replica read when the leader's term began. A replica that is down gets 5 s to be heard.
If a node was ahead, setting it right ends the wait. If the command was, the operator restores again.

A recovery keeps the earlier rule. Its survivors' clocks are those that fired the ticks, and it cannot be made again, so a laptop that is a year ahead would stop the schedules with no way out.

**Tests.** `no_tick_runs_twice_if_one_node_bears_out_the_commands_clock`, `no_tick_runs_twice_if_only_the_commands_clock_is_right`, `no_tick_runs_twice_if_only_one_nodes_clock_is_right` and `a_command_whose_clock_was_behind_at_a_restore_leaves_no_lost_tick_open`.
The scenario `restores` now demands the wait, and its note, on any number of nodes.

**Formats.** The second fix is a new kind of entry in store format 6.
