# A clock that was briefly behind ran ticks from before a deploy

**Found by** a tester who checked records of real nodes against the promises.

**How it showed.** A clock was a day behind for 5 s. Once it was right again, a schedule that was 15 s old ran the 60 ticks of the hour before its deploy, and reported 1,380 as missed.

**Cause.** The rewind took the schedule back past its start, which its row did not keep. The correction then looked like an outage.

**Fix.** A rewind notes when the schedule was added. That is the date of its generation or, if that has left the history, the time before the first tick that it counted. The leader compares the wall time with its monotonic clock,
and logs each leap ahead before it claims again. A schedule skips the ticks that lie both in a leap and before its start, and remembers them, so that a later rewind counts right.

**What failed.** Two fixes had the state guess: a gap between claims as long as the clocks' error was a leap. The first reported nothing, so an outage dropped 30 of 37 ticks with no count. The second reported them as `clock_set_back`,
but still missed ticks that 0.4.0 ran, and a tester showed that a second rewind ran the very ticks that it had listed.

**Not chosen.** A floor at the start silences a schedule that was deployed while the clocks were ahead. Skipping whenever the clocks have passed the start loses that schedule's ticks in a short outage.

**What no design can tell.** While the clocks are behind, that looks just like clocks that were ahead at the deploy, so ticks that come due meanwhile fire.

**Found again** by a tester of that fix. Only the leader watched, for one term, so a step at a restart or an election counted as an outage, and 30 ticks from before the deploy ran.
Now every replica watches. Once a shard has gone back, its nodes also store when their machines booted by the wall clock, and the next process of the same boot starts its watch from that. A tester restarted a node twice, which had replaced its reading too early. It now stays until the node's shards have logged a later time (`nor_do_clocks_that_return_before_each_node_restarts_twice`).
That costs one commit for each step of such a node's clock.

**Open.** If the clocks step while all replicas' machines reboot, nothing has timed the gap. It looks just like an outage after a deploy under clocks that were ahead, whose ticks must run.
No rule can serve both, as each node reads the same clocks in them:

| | The deploy | 6 s later | After the reboot | The ticks between |
|---|---|---|---|---|
| Clocks fall behind, and are put right | 12:00, right | 11:30, wrong | 12:00 | Were before the deploy, and must not fire |
| Clocks were ahead, are put right, and the power fails for 30 minutes | 12:00, wrong | 11:30, right | 12:00 | Came due in the outage, and must fire |

Only a clock outside those machines could tell them apart. Skipping would drop due ticks with no trace, and the schedule's `grace` already bounds how many fire.
`nor_do_clocks_that_return_while_all_machines_reboot` is expected to fail.

**Tests.** `clocks_that_return_in_two_steps_leave_no_ticks_from_before_a_deploy`, `clocks_that_return_while_all_nodes_are_down_leave_no_ticks_from_before_a_deploy` and `nor_do_clocks_that_return_while_the_leader_reboots` in the simulator. `clocks_that_were_behind_for_a_while_leave_no_ticks_from_before_a_schedule_was_added` and `an_outage_after_a_rewind_misses_no_tick_within_its_grace`.

**Formats.** Claims, rewinds and resumptions are new kinds of entry in store format 6. Until an upgrade from 0.4.0 is confirmed, leaders log the old kinds, which keep this bug.

Fresh seeds then failed `TickUnaccounted` in 3 of 1,500: the step forward to the deploy was a `rewound` event that `rewinds` did not count. It now counts.
