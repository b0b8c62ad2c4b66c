# One wrong clock erased logs, moved bills and cut pauses short

**Found by** testers who set real nodes' clocks wrong, and froze them.

**How it showed.**
- A clock that was off by over a week for 15 s erased all logs of its node.
- A node that was frozen for 2 s billed 1970. With one clock ahead and another node down, all calls were billed to next month.
- With one clock behind and another node down, `Retry-After: 600` lasted 1.3 s.
- A job that failed while the clocks were a day ahead waited for a day after they were corrected.

**Cause.** Six functions gave the time as a plain number, and each caller chose one. Logs took the node's own clock. Usage took the median of those that were heard, which is the later of two and 1970 of none. A pause began at the earlier of two clocks, which is safe only for its end.

**Fix.** A `WallInterval` has no default, and answers two questions: whether a time has passed, by its early end, and from when a wait counts, by its late end. The median is gone.

| Who | Now |
|---|---|
| Logs | The core tells the interval once a second, and nothing expires without one. Only the oldest segments go, each by its own date, which is no earlier than the interval at its writing. The root's replicas tell their clocks to members that follow no group. |
| Usage | The tenant's leader dates a report. While clocks dispute the day and a silent node could settle that, reports wait in their nodes' journals. |
| Pauses | The leader's entry has the interval, and a pause counts from its late end. So does a failed tick's. |
| Corrected clocks | A wait also ends once the group's clock has counted its length. The shard notes the latest time at which waits began. When the clocks fall behind that, its leader reviews the delayed jobs, 1,024 in an entry, and moves each to that end. |

**Rejected.** Beginning a wait again when its start lies in the future. A single node that boots in 1970 for some seconds would begin all delays again there, and run them all once its clock is right. The group's clock never gains, so ending by it is safe whichever clock was wrong.
Waiting out every dispute over the day, as the first fix did: two nodes whose clocks disagreed for good never reported again, which the scenario `collection` found as a leak. With all clocks heard and no majority, the earlier counts.
Keeping the latest time only in the leader's memory: clocks are often corrected with a restart.

**Cost.** Usage is not reported while too few nodes are up to settle a dispute over the day. In such a dispute a retry also waits for the later clock. A delayed job's record is up to 8 bytes longer. Sends with delays cost a shard one more entry every 5 s. The jobs' command is a new one in store format 8.

**Left.** A key's time to live that began under clocks that were all ahead is longer by their error. So is a sender's delay, if its start has passed by the time that they are corrected. An image takes its time from one node's clock.

**Why it was missed.** The simulator's checks of delays and keys were off once any clock had jumped, and it added up all days of a bill. `observer/true_time.rs` now checks delays, pauses, keys, days and the logs' time while most clocks are right.

**Tests.** `crates/logs/src/tests/clocks.rs`, `crates/sim/src/scenarios/clocks/waits.rs`, and the scenario `wrong-clock`, which catches the planted `OneWallTime`.

## Usage that waited held back a tenant's writes

A tester found that this fix stopped a tenant with a quota on storage during a dispute over the day: after a third of its room, each write ended as `outcome_unavailable`.

**Cause.** One report has both usage and the growth of storage, and a node has one open for each tenant. The leader refused it for want of a day, so no growth was heard, and writes waited for that.

**Fix.** The leader takes such a report as `Undated`. Its growth counts, and its usage is handed back to the node, for a later report. The row of the node's last reports notes that, so each copy gets the same answer, whichever leader it reaches.

**Rejected.** Splitting a refused report at its node: an earlier copy may have counted, and usage would be billed twice. Dating it by the earlier clock: that may bill 1970 again.

**Cost.** One more action in store format 8. Waiting usage goes through the log in each round.

**Test.** `writes_go_on_while_clocks_dispute_the_day_and_are_billed_once_afterwards`.
