# Replaying an outcome without a commit

## The problem

A repeat of a key sent the same claim as its first request. Every replica synced and applied that entry, which changed
nothing, and only then did the leader find the outcome. A replay cost nearly three plain calls. The leader's answer to an
outcome also repeated the whole response to the holder that had just sent it.

## Who may answer

An applied row is committed, and an outcome never changes while it is kept. So we first thought that any replica could
answer from its rows with no further proof. That is wrong: once the outcome has expired, the key can run again, and its
second outcome is promised for a retention of its own. A replica that is behind would still show the first.

| Proof that the outcome is still kept | Verdict |
|---|---|
| A round of heartbeats for each read, as for key-value data | Safe, but four messages each way, and only at the leader |
| The replica's route lease alone | Not enough. A grant waits only for route changes, so a replica can hold one and lack any number of outcomes. |
| The time in the last entry that it applied | Not enough. It does not know how old that entry is. |
| The group's time in each grant (chosen) | That clock never gains, so the time in the grant plus all that has passed since the request bounds it. No message more. |

The bound rests on the replica's own clock, so a local replay waits for a [second clock](second-clock.md) like any local result.
The question is asked only after a hit, so a new key pays nothing for it. `stale-replay` has both cases, each with a planted bug.

A holder that is no replica of the ledger sends its claim as before, and the leader looks before it proposes. A follower
learns of the ledger's commits up to a tick late, so a repeat within that time still costs an entry.

An entry does not send a replay straight to the ledger, because it cannot tell one from a new key. Asking first would add a round trip to every new key,
and save one only for a repeat.

## A duplicate that waits

While the first request ran, a duplicate asked the leader again after a quarter of the time that it had waited, from 5 ms up to 100.
Each question was a round of heartbeats and a read: about 22 in the first second, and ten in each further one. Its answer came up to
100 ms after the first request's.

The leader now remembers which nodes it has told of an open claim, and tells them when that ends. That is only a hint, and the duplicate
still asks for the outcome, so nothing rests on it. It also asks four times a second, for a leader that has changed or a holder that is silent.
Holding the question open at the leader would save that last read, but it would take one of the leader's places for as long as a guest runs.
In the simulator the duplicate's answer now comes within 10 ms of the first.

## Figures

Five nodes on three cores of a busy machine, 375 calls a second to 20 services, less the idle cluster's cost. Two runs before, and one after.

| For each call | CPU, µs | TCP segments | Wakeups | p50, ms |
|---|---|---|---|---|
| No key | 1,229, 1,501 | 3.3, 3.5 | 8.5, 9.6 | 1.3, 1.6 |
| A replay, before | 2,932, 3,379 | 9.2, 9.8 | 34, 35 | 4.3, 5.8 |
| A replay, after | 895 | 4.1 | 11 | 1.0 |
| A new key, before | 4,504, 4,854 | 16.0, 16.5 | 58, 60 | 9.5, 10.3 |
| A new key, after | 4,916 | 16.6 | 61 | 10.0 |

In these runs the look still went to a thread of the store and back, which is the two wakeups more of a new key.
