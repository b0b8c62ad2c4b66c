# Disk space: charging tenants, keeping a reserve, and starting on a full disk

## The problem

On three nodes with disks of 1.5 GB, version 0.3 died of calls with keys and answers of 1 MB in 38 s, and of key-value writes in 8 s. Such calls need no
token, and a quota of 10 MB did not count them. No node that had died could start again: its store was a sparse file, so any write could find the disk full,
and each start planned the same merge. Uploads that were never deployed took 1,433 MB under a quota of 10 MiB.

## Charging

| Option | |
|---|---|
| Each command adds to its tenant's total | Every later command must remember to, and old rows need other code. Not built. |
| Sum over services when asked | Cannot see uploads to a service that was never deployed without reading all code rows. Not built. |
| **A wrapper around the rows charges each change** | Built. The total is a function of the rows, so one cost function also serves splits, restores and the count of old data. |

Outcomes and key-value data already had sums for each service, so the wrapper charges those small rows and never reads a large value. Old data is
counted in a leader's first entry. Counting by pages would have needed a command, a cursor, and totals that are wrong meanwhile.

## Refusing

A leader cannot tell whether a command adds anything: it may be a replay, a repeated ask or a smaller value. So it only appends a limit to the entry, and
the state decides. The price is that refused key-value writes still pass through the log. That is bounded, and took 270 MiB in a flood.

The limit is a dynamic threshold, as for shared switch buffers and like `shares.rs`: a multiple of what is free. It needs no ranking of tenants, and
no messages but a field in each beat. Rows count twice, because a snapshot or a split copies them. With that term alone, an overshoot would refuse
everybody, so light tenants have a floor. At an eighth of what is free, a second flood ate the room for the copy, so it is a sixteenth.

An outcome is written long after its call was admitted. Failing it then would lose an answer, so each running call is promised its largest outcome.

The fullest replica decides, or the smallest disk would be lost first. But then one disk that a log file has filled would stop its shards, so a disk that is
inside its reserve is ignored while a quorum is not.

## The store

- **Blocks are reserved when an extent is allocated**, so a full disk fails a step before it has changed anything, and the step is tried again.
- **The spare lies inside the file.** A separate file must be given back to the file system first, where whatever filled the disk can take it.
- **A merge can pause**, by making its output the start of its oldest input. That needs no new format. Without it, a store with a fifth of its size free
  freed 0.4% of its rows after a third had expired, and with it over 25%.
- **A start discards the gaps.** On the disks that 0.3 had filled with rows, that left 107 to 222 MiB free, and the cluster was ready in a second. All 1,069
  recorded outcomes were replayed. Once the data had expired or was purged, over 1,100 MiB were free within 20 s.

## What we got wrong

- *The spare need only cover a checkpoint.* The first checkpoint after a start writes every log again, and the simulator's nodes stuck there. Logs now
  shrink with the free room, and a start counts them.
- *A quota that is five seconds old will do.* A flood stored 472 MB under a new quota of 10 MB in that time. A leader now asks whenever a tenant has grown
  by 64 KiB, and the same flood stores 37 MB: the quota once for each of three shards, and the calls in flight.
- *A tenant with no room may roll back if its history grows no longer.* The checker of lost generations objected, rightly. Such changes are now refused
  once a service's history is large, and nothing is dropped unasked.

## Measured

Three nodes on one 32-core machine, a development build, each on a tmpfs of 1.5 GB. Eight clients of one tenant flood for 25 to 60 s. In each run another
tenant's calls with keys all succeeded, `/readyz` was always 200, and after `kill -9` of all nodes the cluster was ready within 1.1 s.

| Flood | Quota | Stored | Least free on a disk | Median refusal |
|---|---|---|---|---|
| Calls with keys and answers of 1 MB | None | 569 MB | 516 MiB | 20 ms |
| Key-value writes of 500 KB to eight services | None | 573 MB | 436 MiB | 17 ms |
| Uploads of 4 MiB that are never deployed | 10 MiB | 26 MB | 1,326 MiB | 36 ms |
| The same | None | 1,030 MB | 402 MiB | 35 ms |

`scripts/test --only cli/e2e storage --include-ignored` runs these floods on smaller disks. Those without a quota need `unshare` and
`nsenter`, and fail where a user may mount nothing.

## Reservations and the spare in detail

A call that finds no room waits for up to 2 s only while the other calls run for under 300 ms each. Writes that come together take turns near the quota. On a disk of 1.5 GB, about 850 calls with keys and the default limit can act at once.

Once calls have kept their room for 300 ms, their nodes tell the tenant's shard, and all shards leave that room alone, also after an election. An upload, or a write of a call without a key, is refused if it would take that room.

| State | What the node does |
|---|---|
| Tenants are near their limits | Merges away deleted and replaced rows, for up to a tenth of the time. A merge frees its inputs as it goes, so it needs little room. |
| The disk is short | Collects uploads that nothing has named for 10 minutes, or for 15 s if no quorum has room. It keeps shorter logs, and gives up snapshots and splits once half of the reserve is gone. |
| Something else has taken every block | Goes on in a *spare* of 64 MiB, or a sixteenth of a small disk, that its store holds inside its file. A collection may borrow three quarters of it, to free code. It empties a larger pack in steps, and punches holes in one whose records are too large for that. |
| The spare is used up too | Logs `DiskFull`. Its writes wait, so it stops leading and is not ready. It logs `DiskHasRoom` and catches up as soon as there is room. |
| It starts on a full disk | First frees the blocks that its last process had taken and not used. If that is too little, it also drops the applied part of its logs, except for the last 2 MiB in all, or less on a small disk. |

On Btrfs, Torpor turns copy-on-write off for a store that it creates.
