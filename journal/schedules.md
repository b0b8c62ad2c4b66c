# Schedules: claiming ticks in batches

A schedule must cost nothing between its ticks, fire at most once per tick through any failover, and be cheap enough
for 50,000 firings in one second. Wall clocks may be wrong by any amount.

## One outcome per tick

| Option | Cost per firing | Verdict |
|---|---|---|
| A keyed call, with the tick as its key | Two log entries, and a ledger row with its expiry | Not built. It still needs an index, and a record of how far each schedule has come. |
| The leader reads the index, then claims what it read | A cursor | Not built. A deploy between the read and the claim puts an entry under the cursor that the leader never saw. |
| Applying the claim scans the index, and hands the leader what it passed | One scanned row; then a get, a delete and two puts to record | Chosen. Reading ahead becomes a hint that cannot affect what fires. |

A claimed tick of a removed schedule could still run. So the holder checks that the generation which it pinned has the
schedule, and the route lease makes that exact at the acknowledgment.

A schedule has one entry in the index, so its firings do not overlap and its backlog takes no room. Skipping to the
newest due tick was rejected: with a jitter as long as the period, two ticks can be due a millisecond apart, and one would
be missed with no fault at all. A tick is missed only when its `grace` is over.

A leader with a backlog [reserves ticks before it claims them](large-ticks.md).

## Expressions

`croner` parses them and has no clock. Its parser fills a table of 5,000 years for each expression, and its search finds
one tick at a time, which cannot count a year's outage. So an expression is stored as six sets of bits, and ticks are
ranked within a month. A test compares that with `croner`'s own search. Replicas never run the parser, so upgrading it
cannot make them diverge. The price is that `L`, `W` and `#` are refused.

## Clocks

| Option | What goes wrong |
|---|---|
| The leader's own clock | One clock a year ahead burns a year of ticks |
| Never move faster than the monotonic clock | A node that was off for a week cannot be told from a wrong clock |
| The time that a quorum has reached | One node is its own quorum, and that is how many people start |
| The same, and go back when a quorum is over a minute behind | Chosen |

Going back must not repeat a tick. The shard keeps 16 stretches of time that cover every tick it ever claimed, and bars
them when it goes back. When there are too many, the closest two merge, so the jump itself stays open. Keeping them per
schedule was rejected, because a delete would forget them.

The leader also stamps each change with the quorum's time. With the entry's, one deploy through a node with a wrong
clock would have started its schedules a year late.

## Storms

Five nodes with two cell hosts each, all pinned to 8 of the 32 cores of a VM that builds were also using. 50,000
schedules with one tick each: 16 on each of 3,125 services, which share one component. Each row is one run, read from
`GET S/schedules`. Every firing succeeded at its first attempt in all four. The load differed, so the rows show a
direction and no more.

| Claims, and outcomes per entry | Jitter | Load average | Overhead p50 | p99 |
|---|---|---|---|---|
| 100 ms ahead, 1,024 | 10 s | 73 | 921 ms | 1,867 ms |
| 100 ms ahead, 1,024 | 1 s | 79 | 1,760 ms | 4,896 ms |
| 1 s ahead in a storm, 256 | 10 s | 39 | 1.4 ms | 13 ms |
| 1 s ahead in a storm, 256 | 1 s | 34 | 65 ms | 207 ms |

The first guess was that a record costs a few microseconds. It costs 21 to 56 µs of each replica's store writer,
probably because each dirties a page of its own. Five shards' full batches then make one write of 100 ms or more, and a
claim needs two writes. So a large claim now makes the next ones a second ahead, before the records pile up. A failover
in a storm loses more ticks for it.

CPU per firing in the last run, summed over the five nodes: 153 µs in the store writers, 26 µs in the core threads with
their drivers, 14 µs in the peer links. The writers alone were thus 7.7 s of work for those 8 cores. Holding records
back until a storm is over would move that out of its way, and was not tried. Nor were 50,000 different components, or
32 cores.

Reading ahead, with 600 services that each have their own code, after a restart with the code dropped from the page
cache: 0 of the 3,000 native files were cached 18 s before the tick, and 600 were 2 s before it. Loading still took
1.1 ms at p50 and 36 ms at p99, under a load of 38. Code is not loaded into cell hosts ahead of time.

## What the simulator found

No tick ran twice or went unreported. Its first check of progress asked every schedule to run again after the faults, and 21 of 300 seeds
failed for lack of progress. The ones looked at had one cell, or room for one or two firings, and guests that slept for
longer than their period: the load never ended. The audit now ends all schedules but one, as it ends the clients. The
weakness was real, though: ticks are claimed in order of time, so one tenant that filled a shard's table of firings made
the others miss theirs. An index for each tenant would have needed a cursor for each. Instead a claim names the tenants
that have their share, and moves their entries further down the one index. The pause doubles, so a tick is moved only
about nine times in a grace of a minute. (It is now [capped](bugs/late-storm-put-off-past-grace.md).) `crowded-schedules` is the test.

Two seeds in 1,500 then showed a real fault. The claimed tick of a removed schedule was refused by its holder and tried
again for 9 s, while it kept its place in the table. The leader now withdraws it when it applies the change.

One more seed silenced a schedule for ten hours. Two clocks of three jumped ahead just long enough for one claim, which
reported ticks as missed and fired none. Only the cursor told how far the shard had come, so it never went back. A claim
now records its time as well.

Two planted bugs are caught by the checker: a new leader that fires what it inherited, and a rewind that bars nothing.
