# A single node's clock decided a restore for good

**Found by** an independent tester of the operator's tools, and a review of the simulator. A restore with the clock a day ahead
stopped all schedules for that day, also after the clock was set right. A node that was behind the command's machine fired lost
ticks again, and the scenario had been changed to leave that case out.

**Cause.** The earlier of two clocks barred its ticks for good. On one machine they are one clock, and on two the earlier may be
the wrong one.

**Fix.** A lone clock closes the resumption by a new command, `ResumeAlone`, whose bar a rewind lifts. It is proposed only once
that clock has reached the operator's reading.

**Cost.** A command that ran with its clock ahead now holds a single node's schedules back, as that cannot be told from a node
that is behind. And a lone clock that is wrongly set back to before the restore can repeat lost ticks, as that cannot be told from
a correction.

**Tests.** `a_lone_clock_that_was_ahead_at_a_restore_bars_nothing_once_it_is_right`, and the scenario `restores`, which has the
lone wrong clock again.

**What failed.** The first fix also made a node wait that was restored with `--data`, though there the command's clock is the node's own and
had only been set right since. `a_restore_by_a_wrong_clock_neither_repeats_ticks_nor_holds_them_back` showed that. Such a restore now says so in
the log, by `SameClock`.
