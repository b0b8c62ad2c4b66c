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
