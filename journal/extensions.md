# Leases that outlast a slow election

## The problem

An election takes three syncs in a row, and nobody renews a lease meanwhile. With syncs of 250 ms, a leader's death [ended calls at healthy nodes](bugs/slow-election-ends-calls.md).

## Options

These were compared by argument.

| Option | Verdict |
|---|---|
| Lengthen each lease by four measured syncs | The next leader must know by how much, so that goes into the log. Each deploy beside a frozen node waits longer, and a node that is cut off serves longer. It also needs a slow sync before the death, which the failing test does not have. |
| Prolong by a quorum that has left the old term | The term is durable only after two syncs. The holder must also know that no entry in those logs changes a route or ends a claim. |
| A quorum extends, and tells any leader so (chosen) | It needs no sync and no measure, and a lease still lasts 2 s from a quorum's word. |

## The choice

A replica at which [no grant has arrived](bugs/distant-zones-never-end-a-lease.md) for 600 ms agrees to extend any holder's leases and claims, for up to 8 s beyond its own. A holder needs a quorum of those.

A leader no longer takes a grant or a claim for ended by its clock. It does so only as of the start of a round of heartbeats in which no voter that answered knew of an extension. The two quorums share a voter, so this holds for the old leader and the new one.

- A voter says how long ago its last extension ended, and not whether one runs. A late answer could otherwise miss the first extension, and an early one the second.
- A restarted voter has forgotten what it agreed to, so it reports an extension from its start.
- A successor's leader hears nothing from its parent's voters. So a voter whose log may hold a release does not agree.

**Cost.** A change beside a silent holder waits up to a tick longer, and up to 2 s after a replica's start.

## Waits

A move on slow disks takes about ten syncs in a row, from its pause to its successor's first command. That is why keys were `undecided`: they waited 3.5 s at most. Keys
now wait longer by ten times the delay that a quorum [announces](health.md), and by 8 s at most. Their deadlines still hold. A sync of 2 s or more counts as a stall and adds nothing: on a single node, one had made a key wait 11.6 s for nothing. A guest's read or write still waits 5 s, as a write must not outlast its receipt.

## What failed

Calls that find no holder first waited as much longer too, which mended a move to a single new replica. But their entry does not know the service's `timeout`. In the 59th fresh seed one overran that
by seconds, at a node that had counted a pause as a sync. So that was taken back. The move would have to tell entries the short timeouts, or keep a holder until its successor serves.

Five of the test's eight calls still failed at first, as they had with an earlier draft. A holder drops an answer until a peer has echoed the time of its question, and its own answer came before any echo.
Three nodes less one need that answer for a quorum. Our new scenario had five nodes, and passed. It now has three as well.

## What a second reader found

No history breaks the promise. By induction, a lease that runs at the start of a round rests on a grant that the leader knows, or on an extension that a quorum gave before then. One of that quorum answers the round.
A lease that has ended by then is never extended.

| Tried | Why it holds |
|---|---|
| A voter restarts, or has an old or empty disk | It reports an extension from its start, and agrees to none before it votes and has had a grant |
| A move or a split | A committed release is in a quorum's logs, so each extension came before it. The successor waits a lease from its first commit. |
| The leader is alive and cut off | It confirms no round, and so ends no lease |
| The leader's clock stands still during a round | The late answer makes it leap before it reads the report |
| The holder's clock stands still | It takes no peer's extension before a peer has checked its clock |

The planted bug `IgnoreExtensions` takes each round for clear, and seed 1 of `slow-election` catches it.

One slip came from a merge. A round that only expiries asked for was taken for a publish's, and never counted. So the root's leader asked for one in each tick, and ended none of the leases that it had presumed.
