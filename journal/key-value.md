# Key-value data: once, fenced, and erased in one step

## The problem

A guest's write starts on whichever node runs the call, and must end in the log of its service's shard. On the way, the
leader can change, the answer can be lost, and the node can freeze for longer than its client waits. An increment must
not count twice, and a write from a call that was reported lost must not overwrite what the client did next.

## At most once

| Option | |
|---|---|
| Send a write to one term only, and say "unknown" when the leader changes | No rows, but every election fails the writes in flight, and a lost answer within the term needs a table at the leader anyway. Not built. |
| A session per node in the service's account row, with the results of open writes | One row a write, but a hot service has thousands open, and the row is rewritten for each. Not built. |
| **A receipt row per write, kept 12 s on the group's clock** | Built. It reuses the expiry index, moves with its hash in a split, and also serves the commands about tenants. |

A receipt keeps rejections too. Otherwise a write refused for its quota could succeed when an old copy of the request
arrives after a delete has made room. The cost is two rows written and two deleted for each write.

## The fence

The write carries the end of the holder's route lease and the call's deadline, both translated to the leader's clock,
and the leader takes it only before them. The fence is at taking, not at applying: a write that was taken can commit
seconds later. So the promise is about order, not time: such a write is ahead in the log of every write that began after
the fence. A read that began after the fence can still miss it and a later one see it, as with any unknown write.

The checker says just that. It searches each key's history for one order, and an unknown write drops out once a
confirmed write that began after its fence is placed. Unknown writes make the search exponential, so those whose value
nobody ever saw are made equal, and of equal ones only the first to expire is tried. The simulator fails a seed whose
search is given up.

Two planted bugs prove it. In 300 simulated seeds on three nodes, it caught a write with no receipt in 31, and a write
with no fence in 12.

## Delete

Data [outlives a delete](ways-back.md#data), until a purge, a deploy or the end of the history erases it. Deleting 256 MiB of
rows in one entry would stall the shard. So values lie under the generation at which they were last erased. Erasing writes one
row, which empties the stores and also fences older activations; sweeps free up to 1,000 rows an entry.

## Reads

Reads go through the leader, behind a round of heartbeats. Reading a local replica under the route lease would save the
hop, but the lease covers route changes only: every write would have to wait for all holders, as deploys do.

## Cheaper operations

```sh
torpor-bench tenancy --nodes 5 --rates 200,1500 --seconds 2
```

Five nodes and the load tool shared four cores of a busy virtual machine, built without LTO. Segments are those with data that the nodes sent. CPU is all that their
processes used, so at 200 calls a second much of it is what idle nodes use. At 1,500 the cores were full, and CPU shows little.

### Gathering writes

A write was announced to every follower at once, and again when it had committed. But no follower reads it. It is now proposed as a claim is: a quorum
gets it at once, the others in batches, and a busy leader gathers several. The sweeps that forget receipts and outcomes go the same way.

Three alternating runs at 375 calls a second, with `--only get,keyed-increment,set`. Here a segment counts when it is sent and when it is received, bare acknowledgments included.

| | Segments before | After | CPU before, µs | After |
|---|---|---|---|---|
| `set` | 47.4, 47.7, 47.6 | 24.5, 24.8, 24.6 | 4,142, 3,422, 4,596 | 3,458, 3,164, 3,484 |
| An increment with a key | 76.2, 76.4, 76.0 | 50.4, 50.1, 50.0 | 6,711, 5,236, 6,036 | 5,973, 5,476, 5,093 |
| `get`, by the next section | 30.7, 31.2, 30.7 | 19.8, 20.0, 19.8 | 2,587, 2,320, 2,640 | 2,631, 2,604, 2,604 |

The later build also reports usage in rounds. The sweeps' own gain was not measured. The price is that a [recovery](../docs/backup.md#what-may-be-lost) from a lazy follower can lack the last 100 ms of writes.

### A round asks only a quorum

The heartbeats before a get went to all four followers, though two answers end the round. The lazy followers now get theirs only if it is 8 ms late, and whoever
held it up becomes lazy. That saves a third of a get's segments. We had expected it to save CPU too, and the table shows none.

### Shared rounds, and the second clock

Each turn of the core with a get began a round of heartbeats. Now one round is open at a time, and the gets that come meanwhile share the next. Such a get waits for up to
one more round trip.

A local call also asked a peer about the [clock](second-clock.md). The leader's answer to an operation echoes a stamp just as well, and so do the answers to a round. So a call of a service with
stores no longer asks ahead. If it makes no operation, or only a leader in its own zone has answered, it asks when it ends, and pays that round trip.

Both were measured together, in one run:

| | Segments before | After |
|---|---|---|
| `get`, 200/s | 16.6 | 14.2 |
| `get`, 2,000/s | 8.9 | 7.8 |
| `set`, 200/s | 23.1 | 21.0 |

In an earlier run beside other tests, gets showed no gain: 13.8 against 14.2, and 7.4 against 9.4. A busier machine batches more by itself.

### Where a call runs

A forwarded call goes to its service's [home](homes.md), which mostly leads the shard. An entry that was a replica ran every call itself. To see what the leader gains, we sent it all of them, with a switch that we did not keep.

```sh
torpor-bench tenancy --nodes 5 --rates 375 --only set,get,gets
```

Five nodes shared five cores of a very busy machine, without LTO, in three alternating runs. Medians varied fivefold between equal runs, so we leave them out.

| For each call | At its entry: segments | CPU, µs | At the leader: segments | CPU, µs |
|---|---|---|---|---|
| One write | 23.1, 23.3, 23.8 | 4,578, 4,302, 4,418 | 25.0, 28.3, 26.7 | 4,560, 4,880, 4,489 |
| One read | 18.2, 18.9, 19.2 | 3,404, 3,387, 3,058 | 17.9, 18.5, 18.9 | 3,333, 3,396, 3,289 |
| Four reads | 45.1, 46.0, 48.0 | 5,733, 5,902, 5,911 | 35.2, 36.0, 38.6 | 5,164, 5,138, 5,520 |

Each read saves a round trip there, and the hop costs one. A write saves none, as a command to a node's own leader needs a check of the clock first. Its own quorum round cannot be that check:
once an entry is in the log, followers can only take it or depose its leader, and a pause of 300 ms deposes nobody.

So **a replica sends a service's calls to the leader once its own runs of them have averaged one and a half reads** (`tenancy/reading.rs`). Four reads then took 39.6, 42.1 and 38.6 segments, and 5,449, 5,529 and 5,271 µs.
That is two thirds of the gain, since each entry had only about seven calls for each service, and ran the first ones itself.

- One call in 16 still stays, by which the entry sees a service change. The leader could have said so in each result, but this needs no message.
- Calls with large bodies, with streams, or that run for over 100 ms count as having no reads.
- Calls stay while the leader asks to be spared, or has four of this entry's. A busy service would otherwise crowd one node, and its reads share packets anyway.
