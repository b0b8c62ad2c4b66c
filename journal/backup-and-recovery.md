# Backup and recovery: going on from a state that may lack something

## The problem

A shard that lost a majority of its disks refused for ever, and there was no copy outside the cluster. Both remedies
break the first rule of [rejoining](rejoining.md): they go on from a state that may lack what clients were told. So both
need the same care afterwards, and share it: one log entry that skips generation numbers and bars past ticks.

The options below were compared by argument. The chosen ones were then tested in the simulator and on real processes.

## Backup

| Option | Verdict |
|---|---|
| Copy data folders | Five times the bytes, needs every machine's file system, and a move between two copies can leave a shard in none |
| Scan rows with ordinary queries | No state on the server. But rows of different moments do not fit: a total that is lower than its rows underflows. |
| One cut through all shards | It would pin every shard for the whole backup, and any election would void it. Only [keys](#keys) need it. |
| **The leader pins a snapshot, and the client walks the hashes** | Built. A page is a query, so it gets a confirmed leader, redirects and retries for nothing. |

An election or a handover voids the pin, and the walk reads that one shard again. Reading from a follower would spare the
leader, but would need a read index of its own. A backup's code is in [packs](code-store.md), which gave checksums,
skipping what is there, and collection, with no new format.

## Restore

Loading a running cluster through its logs would need a state in which a shard takes rows but no calls, and would push all
code through uploads. So restoring is founding, with stores that are filled beforehand. The price is that one machine writes
every replica. Writing three nodes at once took 100,000 services from 14 s to under 6. From a bucket, [each node now writes its own](bucket-backups.md#each-node-fills-itself).

The new map keeps the old boundaries, and only splits further. Joining two shards would mean joining two clocks and two
schedule cursors, and nothing else in Torpor ever merges.

The key of secrets comes from the authority's key. Keeping the old authority would have been simplest, but a restore often
follows a break-in. So the authority is new, and the key is kept beside it as a file.

## Recovery

| Option | Verdict |
|---|---|
| Rewrite the survivor's store while it is stopped | Simple for three nodes. In a large cluster every other node must still learn of it, and nothing checks that the quorum is really gone. |
| Back up the survivors, and restore | Stops 400 machines for the sake of five |
| **A handover that the operator forces, to a heir with one replica** | Built. Maps already merge by the higher ID, nodes already turn a parent's rows into a heir's, heirs already outwait their parent's leases, and the root already mends a group with too few replicas. |

Three things had to be added.

- **Eras.** The heir's ID must outrank whatever the old majority names later, and whatever an earlier attempt left on a node that is
  away now. So a recovery first *seals* the lost groups with an ID of the next million, and names heirs only once every
  participant has stored that.
- **Salvage.** The survivor takes its whole log for committed, as its tail may have been acknowledged. It must also forget
  code of which no copy is left: a handover waits for all code, so the heir would stay at one replica for good.
- **A fence.** A node that returns may be running calls under an old leader's lease, and those can write to the ledgers of healthy
  shards. Each ask carries its sender's era, and a node that enters a new era revokes such leases.

Other systems remove the absent members for good. We keep them. A removed node cannot be told anything, so two old nodes of
three would serve old generations behind the load balancer for ever, and call themselves ready. A member is corrected by its
first heartbeat. The price is that it then drops a copy that may have been the better one. That choice was wrong, and
[a signed notice](recovery-notice.md) has replaced it, together with the root's survey of the next section.

We first let a member refuse other recoveries for five seconds after each order. The simulator found that two attempts which
each won some members then kept each other out for as long as the operator tried again: 2 seeds of 130. The latest attempt
now simply takes over, and the earlier one fails at its next stage.

## Who is dead after a recovery

A recovered group gets no more replicas while the lost ones count as active, and they are often too many for the
[brake](placement.md) ever to let go.

| Option | Verdict |
|---|---|
| No brake and no wait while any recovered group exists | Our first. A shard that waits for its backup is such a group for as long as that takes. In 24 of 24 seeds of `cut-after-recovery`, a zone that was cut off meanwhile was marked dead. |
| The recovery names the silent members to the root | Exact, but it takes a new command on the wire and in the log, and a second way for a root that is lost itself |
| The root's leader remembers whom it has heard since | A cut that takes the leader away takes that memory too |
| **The root repeats the survey, once for each era** | Built. The map's count of names moves into the new era with the verdict, so later leaders know that it was given. |

The price is that a member which falls silent between the recovery and the root's survey is marked too, and that no move is planned for three seconds.

## Generation numbers

Adding a million to each service's number fails when one backup is restored twice, and for a shard that starts empty. Only the
clock knows something that the lost state does not, so numbers go on from the time in milliseconds. They are ugly, and the
history can no longer be trimmed by subtracting.

We first took the time or a million more than the last skip, whichever was higher, to guard against a wrong clock. For 1,000 s after a restore
the second is higher, so two restores of such a cluster's backup gave the same numbers. The million now counts only if the clock is behind the last skip.

## Keys

We guessed that nothing but quotas spans two shards. A key does: its record lies in one, and its guest's writes in others. A backup under keyed
increments, on real processes, restored 25 keys that then ran twice and 22 that replayed a success without its write.

| Option | Verdict |
|---|---|
| Read all ledgers before the data and again after it, and compare | Exact, but it moves every outcome twice, and must join 100 million keys at the target's load |
| Commit a mark in each shard first | A backup would then need a write, and is wanted most when disks are full |
| **Read each shard's clock first, and ask afterwards for the keys that had not ended by then** | Built. A record's expiry already tells when it ended, so no format changes. The ledger is read twice, but only those keys travel. |

An outcome that is stamped in the very millisecond of the mark counts as before it. That is safe because the walk pauses after the marks, and a new
leader starts its clock a millisecond on. In the simulator's `backup`, 60 seeds of 300 restore a key as `lease_lost` beside its write.

A salvaged tail can hold outcomes that a cut-off leader appended and never committed. On real processes, a key that had got
`success` from the majority replayed `deadline_exceeded` with `executed: no` after the recovery. A survivor cannot tell those entries from
acknowledged ones whose commit it never heard of, so all the tail's outcomes become `lease_lost`. That blurs some right answers, but is never
false. A shard that loses nothing keeps its tail, as after any election.

A key whose record a recovery lost runs again, even if its write was kept. The only ways to keep "at most once" would be to refuse every unknown key
for the longest `key_retention`, or to keep a second record of each key beside its service's data, at a row for every keyed call. Neither is built.

## Ticks and clocks

The bar on past ticks came from one machine's clock. Two minutes behind, it let ticks fire twice. A day ahead, it stopped them for a day.

| Option | Verdict |
|---|---|
| The replicas' agreed time alone | Enough for a restore of three nodes. After a recovery the quorum is one survivor. |
| The latest of all clocks | No tick repeats, but any clock that is ahead still stops them |
| Refuse while two clocks differ | Never wrong, but it holds up a rescue for the sake of schedules |
| **The state's own time, the operator's clock and the replicas' clocks** | Built. A clock behind the state is ignored. The earlier of the rest bars for good, and the replicas' only until they are set back. |

One case cannot be decided: a lone survivor whose clock is after its state but behind the operator's looks just like an operator's clock that is ahead. We believe
the survivor, since schedules follow it anyway.

## Tokens

A survivor cannot know of a revocation that it missed, and a revocation must not wait for every replica. So a recovery that may lose something suspends every token
of the shard. Deleting them would have been simpler, but each tenant would then need a new token handed to it. A restore is a choice of a known
moment, so it only lists the tokens.
