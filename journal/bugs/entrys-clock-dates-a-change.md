# After a pause, one clock that was ahead dated a deploy

**Found by** an independent audit of clocks. All nodes paused for 2 s while a deploy arrived. Its schedule started 45 s late with
no report. With the clock an hour ahead the shard was rewound, and another tenant missed ticks.

**Cause.** Readings last 2 s. A leader that had none kept the time of the node that took the request.

**Fix.** Every command with a time gets it in `schedule/dating.rs`. A leader that has not heard a quorum's clocks drops the
request, which is sent again. The new scenario then showed that readings which had
lain unread through the pause dated the change too early. So a clock is believed to have gone back only when a later reading says so too.

**Cost.** Such a change waits about 100 ms.

**Tests.** The scenario `wrong-clock`.
