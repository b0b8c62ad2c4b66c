# Large ticks: reserve first, and claim only what is about to start

## The problem

Five real nodes with one core each had 30,000 services with one tick at the same second.

| Case | What happened | Cause |
|---|---|---|
| 8 ms of work each, ten minutes of grace, no fault | 10,099 and 11,162 ended as `overloaded` | A shard started 1,280 a second whatever came of them, and a tick ended at its 15th refusal |
| One node is killed after 1 s | 5,462 and 5,843 ended as `lease_lost`, and had not run | A leader claimed up to 16,384 ticks and started 32 at a time. A claimed tick may have run, so nobody fires it again. |

The manual allowed both.

## Options for the loss

| Option | Verdict |
|---|---|
| Claim 32 at a time, and change nothing else | Not built. The index is in order of time, and tenants take turns only among the ticks that the leader holds. One tenant's 30,000 would block all others. Putting its ticks off instead moves 1,024 for each 32 that start, and leaves the shard idle for as long as they are late. |
| Read the index ahead, and claim single ticks out of order | Not built. A claim is a place behind the cursor. Renewals, expiry, giving back and rewinds all rest on that. |
| Mark each tick just before it starts, and take unmarked ones for unrun | Not built. The claims in stored logs have no mark, and every lone tick would pay a second commit. |
| Mark the ticks that will *not* start soon | Chosen |

A leader with no backlog claims as before, but only as many as can start. Otherwise `ReserveDue` moves the cursor in the same way, and marks each schedule's row as reserved. `ClaimReserved` clears the mark
of the next few, in the tenants' turns. Only that term's leader can log it, so a later leader knows that a marked tick has not run, and gives it back. No stored entry ever meets a mark, so all apply as they did.

After a restore or a recovery, a tick that is marked may have run in entries that were lost. So may one that was never reserved, and the same bar stops both.

A refused tick is marked again. Otherwise thousands of them would wait under claims. They could instead count toward the few that are claimed ahead, but then one tenant over its quota would stop its shard.
Each further attempt thus also finds out whether its schedule is still there, which matters now that attempts can go on for an hour, past the erasure of their tenant.

## Pace

Attempts go on until the grace ends. The window of 32 calls shrinks by four with each refusal, down to two, and grows by one with each call that ran. It thus follows the share of refusals, which settles at a fifth.
We did not halve it at each refusal, as one tenant whose firings are always refused would then slow all others.

**A wrong guess.** We expected a death to lose about 90 ticks: 32 that are ready, 32 in the window, and a fifth of the other four leaders' windows. It lost 435 and 552. In the second run 269 went with the leader,
and 283 were other leaders' calls on the dead node. A call left the window after 25 ms, to make room beside slow guests. But on busy nodes every call took longer than that, so hundreds were under way before the first refusal.

A longer stay for all would slow guests that merely sleep. So the stay follows the calls' overhead, which leaves the guest's time out: four times the recent mean, from 25 to 250 ms.

**A second wrong guess.** The share of refusals does not protect other tenants by itself. Tenants take equal turns, so beside one whose firings are all refused that share is a half.
The window stays at two, each refusal holds a place for 25 ms, and the shard starts about 80 firings a second. We measured one node, on which a tenant had 960 ticks every 10 s with a grace of 5 s. One run each:

| Beside | 0.5.0 | Equal turns | Now |
|---|---|---|---|
| A tenant with 192 ticks a second and a quota of one call a second | None missed, all within 0.07 s | 970 of 1,920 fired | None missed, 0.15 s |
| Three such tenants | None missed, 0.06 s | 160 fired | None missed, 0.16 s |
| A tenant with 6,400 ticks that sleep, which has its share of the cells | None missed, 0.04 s | None missed, 2.8 s | None missed, 0.35 s |

A refusal now costs its tenant 64 turns, whatever its cause. That keeps the share small beside up to about 16 such tenants, and changes nothing if all tenants are refused alike.
The charge is forgotten once a tenant has no tick in line, so it does not cover many tenants with a few refused ticks each. For those, `quota_exceeded` no longer shrinks the window.

The other rules of the pace:

- Nodes load the routes and the code for firings up to 10 s ahead.
- A slow firing leaves the window after 25 ms, or after [up to 1 s](bugs/starved-cluster-loses-ticks.md) on slow nodes.
- While commits are slow and other tenants are writing, a shard pauses for up to 50 ms between starts, unless that would make ticks miss their grace.
- A tenant that holds eight times as many places as are still free has its further ticks put off. Each delay is as long as the tick is already late, but at least 250 ms, and at most a quarter of the grace that is left.

## Results

Each figure is one run of 30,000 ticks, on six cores of a machine with a load average of 40 to 80. The new builds are the tests' and not a release's.

| Build | Never took effect, with a node killed | With 8 ms of work and no fault |
|---|---|---|
| 0.5.0 | 5,462; 5,843 | 10,099; 11,162 |
| Reservations, attempts until the grace ends, and a window that follows refusals | 435; 552 | 0 |
| With the stay that follows the overhead | 130; 108 | 0 |

The machine was busier in the second row than in the third, so some of that gain may be the machine's. We did not time a storm against 0.5.0 on a quiet machine.
In the simulator's `large-tick`, a leader's death loses about 45 of 1,024 quick ticks.

## Costs

- A tick in a backlog takes one more commit, and two more writes of its schedule's row. A shard starts at most 32 for each commit.
- A refusal costs a commit before the next attempt.
- After a leader's death, its backlog waits for 2 s, as its claims do.
- A tick that is refused for a lasting reason shows in `torpor schedules` only when its grace has ended.

## Tests

The scenario `large-tick`, and the rule `TickDropped` in every seed. The planted bugs are `DropRefusedTick`, `ClaimAhead` and `FireReserved`.
The tests `no_tick_is_missed_beside_*` cover neighbours that are refused.
