# A single node's clock decided a restore

**Found by** an independent audit of the operator's tools, and a review of the simulator. A node that was behind the command's machine fired lost
ticks again, and the scenario had been changed to leave that case out. And a restore with the clock a day ahead stopped all schedules for
that day, also after the clock was set right.

**Cause.** The earlier of two clocks bars its ticks for good. The earlier may be the wrong one, and both may be.

**Fix.** A lone clock resumes the schedules only once it has reached the operator's reading. Until then they wait, and the node logs why.

**What failed.** The first fix also let a rewind lift the bar on a single node, to cure the day without ticks. Then a lone clock that was wrongly set back
fired lost ticks again, which is worse, so that is undone. So is an exception for `--data`, where a node that was behind did not wait: one
machine's clock can be set back between the command and the node's start.

**What cannot be had.** Take a backup at noon, a restore at which every clock reads noon of the next day, and clocks that then go back to 12:01. Either
they were a day ahead, and the tick of 12:02 is still to come. Or the old cluster ran on for that day and fired it, and the clocks are wrong now. The nodes see
the very same in both cases. So the ticks up to the restore's time stay barred, and are reported as missed. For the same reason, nothing shows that
all clocks are behind at a restore.

**Cost.** A command that ran with its clock ahead holds a single node's schedules back, until it is restored again.

**Tests.** The scenario `restores`, which has the lone wrong clock again and sets a right one back afterwards,
`clocks_that_are_wrongly_set_back_after_a_restore_repeat_no_lost_tick`, and `a_restore_by_a_wrong_clock_repeats_no_tick_and_says_why_it_holds_any_back`.
The two tests named `clocks_that_were_all_*` hold the stated limit.
