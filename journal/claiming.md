# One commit for a key

## The problem

A call with a key was two commits in a row: the claim, and then the outcome. The claim is there so that no second request
runs the guest. But a run that nobody can observe does no harm, and a guest is observed only through its node.

## The two designs

| | Claim first | Start at once (chosen) |
|---|---|---|
| The guest starts | After the claim commits | At once, *tentatively* |
| A guest with no effect | Two commits | One, which claims and records |
| A guest with an effect | Two, beside its writes | The same. Its first effect asks for the claim, and waits for it. |
| A duplicate that races | Runs nothing | May run until its own claim is answered, and is then discarded |
| A holder that dies early | `lease_lost` | The key stays new |

Claiming first was the only way up to the commit before `68ebdd8a`, which replaced it.

We compared them in one build, with a switch that we did not keep. Five nodes shared three cores of a busy machine, at 375 calls a second.
Two alternating runs each, for each call and less the idle cluster's cost:

| | CPU, µs | TCP segments | Wakeups | p50, ms |
|---|---|---|---|---|
| No effect, claim first | 3,115, 3,810 | 15.0, 15.3 | 43, 44 | 5.6, 7.2 |
| No effect, start at once | 2,626, 2,732 | 9.4, 9.3 | 28, 28 | 3.0, 3.8 |
| One write, claim first | 5,877, 5,343 | 31.9, 33.1 | 55, 59 | 34, 25 |
| One write, start at once | 5,837, 5,407 | 32.2, 31.6 | 55, 53 | 32, 35 |

With writes those cores were full, so the times say little. A guest that writes gains nothing and loses nothing.

## What keeps it safe

- The claim may lose the outcome that it carries: at the leader if its fence has passed, and at the holder after a recovery.
  It is then an ordinary claim, and the outcome follows. So one commit is only ever a short cut through the old protocol.
- The first commit used to show a holder that it had been paused, before its guest started. Now the guest may have started on a
  stale route. So even a failure or a refusal needs the route lease's fence, and a claim confirms no run whose lease has ended.
- Log lines and usage wait at the holder until the ledger has answered. If it never does, they are lost, although the run may count.
- A run is claimed after 100 ms in any case. That bounds the CPU that a duplicate wastes, which counts toward its tenant's share
  but is not billed.

## What failed

- A rejected second attempt told its client `executed: no`, as it always had. But the first attempt could now have recorded the outcome.
- The simulator's network repeats envelopes, and only the lanes of calls dropped such copies. A copy of a rejected claim then recorded
  a run that had been discarded. The lane of claims now drops them too.
- Replays of large outcomes over a narrow link timed out. Each had first made its response again, so their claims no longer
  left together, and the later answers waited behind the outcomes of the earlier. A service whose last outcome was too large to
  carry now claims first, which costs it nothing.
- A claim that was sent again in a later term took its own open record for proof that its first attempt had recorded nothing. But that outcome could have been replayed and have expired
  while the holder was frozen. Only the simulator keeps outcomes for less than their call's deadline, and a random seed found it.
- The checker dated a run by its start. But a run can now start first and get its key last, once a very short retention has passed.

## When to claim

A run was at first claimed 10 ms after its admission. A profile under load then showed as much time in applying outcomes as in applying claims, for a guest with no effect.
Its wait for a cell counted, so nearly every call took two commits just when the nodes were busiest. The limit is now 100 ms.

Five nodes shared four cores, which 6,000 calls a second with new keys filled. Three alternating runs of 18,000 calls. The later build also serves calls that waited through a stall, which may account for some of the successes.

| Limit | Failed | p50, ms | CPU, µs |
|---|---|---|---|
| 10 ms | 658, 147, 539 | 96, 82, 117 | 448, 440, 443 |
| 100 ms | 10, 0, 99 | 64, 61, 77 | 422, 429, 437 |

With that alone, a duplicate could repeat ten times as much of a long run. So a holder goes by the service's last run (`call/keyed/habits.rs`). If that took over 10 ms or wrote,
the next claim begins together with its guest. A wrong guess costs one commit.

We expected writers to get quicker by that, as the claim now commits beside their reads. With one call at a time on a busy machine, two gets before an increment added 3.2, 1.6 and 1.6 ms
to the median before, and 1.6, 0.9 and 1.4 ms after. The whole call took 9.2 to 13.5 ms before and 9.4 to 11.5 after, which shows no gain.

## The ledger beside its service: not built

A key's ledger is chosen by a hash of the key, so the holder is seldom its leader. To see what moving it would gain, we sent each call to the leader of
its service's shard, with keys that hash to any shard, and then with keys that hash to that one. Five nodes, 200 calls a second, three alternating runs:

| | CPU, µs | TCP segments | p50, ms |
|---|---|---|---|
| No effect, any shard | 3,365, 3,478, 3,824 | 10.9, 11.8, 11.9 | 3.4, 3.4, 4.3 |
| No effect, its own | 3,426, 4,604, 4,474 | 11.6, 15.0, 14.8 | 3.4, 4.2, 4.5 |
| One write, any shard | 7,617, 8,254, 7,605 | 35.7, 38.7, 38.7 | 10.9, 13.9, 12.3 |
| One write, its own | 7,500, 7,497, 7,347 | 32.6, 32.2, 31.9 | 9.1, 11.5, 10.8 |

Ten nodes were noisier, and showed no more. We had expected to save a round trip. But a holder that leads the ledger itself needs a peer's clock for
its result's fence, which is a round trip too. So the move alone does not pay for two places to look, a way to spread a large service, and a migration.

What it would allow is a first write that carries the claim, so two commits in place of three. We first bounded its gain.
Five nodes shared four cores of a very busy machine, at 375 calls a second, in three alternating runs. Segments count at both ends, and idle work is included.

| For each call | The release: CPU, µs | Segments | `0c6c7110`: CPU, µs | Segments |
|---|---|---|---|---|
| A replay | 3,400 to 3,960 | 25 | 1,147 to 1,413 | 12 |
| A key and no effect | 5,600 to 5,627 | 37 to 38 | 2,893 to 3,360 | 24 |
| A write and no key | 5,240 to 5,413 | 46 to 49 | 3,213 to 3,853 | 24 |
| A key and a write | 6,787 to 7,307 | 67 to 70 | 5,067 to 5,680 | 47 to 49 |

So the two further commits of the last row cost about 1,150 µs and 12 segments each. Without one of them it would take three fifths of the release's CPU, and just over half its segments.
We took that fifth for the largest gain left for such calls.

### A first write that carries the claim

`ad04d192` builds it for keys that happen to lie in their service's shard, and the next commit removes it. The claim and the write leave together, as two entries of one proposal,
and the write counts only if the claim has got the key. Its load tool picks keys that always lie there, or never. Five nodes on four cores, an increment with a key, three alternating runs:

| | CPU, µs | Segments | p50, ms |
|---|---|---|---|
| 375 a second, another shard: three commits | 4,596, 5,627, 5,324 | 48.4, 48.6, 50.2 | 5.3, 7.2, 6.6 |
| Its own shard: two commits | 4,427, 4,969, 4,400 | 34.8, 34.9, 36.9 | 5.2, 6.0, 4.8 |
| 2,000 a second, which fills the cores, another shard | 1,567, 1,595, 1,623 | 14.2, 13.5, 13.7 | 109, 121, 121 |
| Its own shard | 1,663, 1,577, 1,687 | 12.6, 12.3, 13.2 | 86, 97, 89 |

So it saves 4 to 17% of the CPU and 28% of the segments at the low rate. On full cores it saves a fifth of the time and no CPU: entries share their commits there anyway, and there are still three.
That would bring such a call to about three fifths of the release's CPU, where the aim is a third.

It never ran in the simulator, and it is not safe. Its write names no point of the claim for a recovery, and a rejected write reaches its guest before the run is discarded.
Those could be mended. We removed it because most keys would first have to move, which needs all of this:

- A row in the service's shard that says that its keys lie there. Only a new service could start so, as no shard can tell that the others have no key of an old one.
- A way out for a large service: one entry closes that row, after which a key that is absent there goes by its hash. A recovery would close it too. There is no cheap way back,
  so the services with the most keys would lose the gain first.
- Two places to ask for each lookup, and for a key whose service is deleted.
- A way for a holder with a sublease to learn that a key is absent there, as it has no rows.

A claim in the service's shard alone, with the outcome left in the ledger, fails for a second run that makes no write: it would never meet that claim.
