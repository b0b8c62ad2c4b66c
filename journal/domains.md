# Custom domains

## The problem

Any entry must turn any of millions of names into a service, with no message for each call and no memory for a dormant name. A name that changes hands must never
lead to its last owner after the acknowledgment, as that owner would get the new one's cookies.

## How an entry learns a name

Only the chosen option was built. The others were weighed on paper.

| Option | Verdict |
|---|---|
| All names in the map | Every node holds every name, and nothing bounds the time that gossip takes. |
| Send the call to the name's shard, which forwards it | A second hop for every call, with its body. |
| Leases that the leader tracks and recalls, as for routes | A change is quick, but the leader keeps a row for each name at each entry. A new leader must wait all the same. |
| **Leases that nobody tracks, as for tokens** | Chosen. A change waits out one whole lease, in the same code as a revocation. |

The lease is 4 s, twice a route lease, and is renewed by a call that finds it 1.5 s old. That leaves 2.5 s for an election.
A new name could be acknowledged sooner if "no such name" were cached more briefly. But nothing shows that the name was not removed a moment before, and a row's expiry counts from its entry's proposal, not from its commit.

The edge needs the service before the core sees the call, for its tenant's share. So it has a copy of the lease. A body can take minutes to arrive, so the core holds the call to its own lease again.

## A clock that stands still

A check of the clock for each call would be a message for each call. But a hidden pause of over 2 s already stops a call at its holder, by its route lease or by the age of its dispatch.
So a name lease with over 2 s left needs no check, and a renewed one always has that much. Only its last half needs one, as does a 404, which has no holder.
A call that waits at its entry through a leap is judged again when it is dispatched.

## A deleted service

Its domains lie in other shards.

| Option | Verdict |
|---|---|
| A binding names a generation, which the holder compares with the last deletion | Every route and sublease must carry that deletion, and the rows and certificates stay for ever. |
| A lookup also asks the service's shard | Twice the round trips, and the same leak. |
| The request removes the domains first | A delete that is refused has then done harm. |
| **The deletion leaves a job for its shard's leader, and the service cannot come back until that ends** | Chosen. Until then the old names lead to a 404 anyway, so the delete itself waits for nothing. |

A binding first marks its service, and is good for only 2 s from then. The job waits that out, so no binding lands behind it. A service that never had a domain has no mark and no job.

## The challenge

It is a hash of the name and of a random seed, which is a row of the tenant and is erased with it. Deriving it from the tenant's floor of generations would need no row,
but a shard that is recovered empty forgets that floor, and the last owner's records would count again.

## The audit trail

An entry must commit with its change, so it lies in the name's shard, and not in the service's. The trail was read from all shards already. A tenant that loses a name to another gets an entry too, without the other's token.
A tenant that is being deleted gets none: its erasure passes the trail before the domains, so that entry would reach the name's next owner.

Entries made a move cost storage, which it had not. So a tenant with no room can move names and upload certificates only until they fill 1 MiB, as with rollbacks.

## Figures

Three nodes of a development build and one client shared three cores of a busy machine. Runs of 3 s took turns, with one call at a time.

| Host | CPU of the front processes for a call, µs | p50, ms |
|---|---|---|
| The service's own | 227, 291, 260 | 0.34, 0.43, 0.40 |
| A custom domain | 262, 281, 270 | 0.41, 0.42, 0.39 |

The difference is within the noise. Beside 16 connections that sent 5,000 invented hosts a second, neither host had a refusal, and their p99 was 8.4 and 8.8 ms. Adding a domain took 4.14 s.

## Half a million names

Three one-core nodes of `ced1df6c`, built without LTO, shared three cores with their client, a compiler and other tests. So the times are far above a quiet machine's.
The operator added names to 100 services of 10 tenants through the API, 3,000 at a time. Each node held every name, and none had a certificate.

| On each node | 100 names | 500,000 |
|---|---|---|
| The front's anonymous memory 8 s after a restart, MiB | 17 | 28 |
| The same while names were being added | | 84 to 88 at 20,000, and 119 to 123 at the end |
| The same after 30,000 calls to different names, with no restart | | 89 to 93 |
| Disk with the audit trail, MiB | 67 | 166 |

Those 30,000 calls, 20 at a time, all got their own service's answer, as did 5,000 more after the restart. These are three runs of 1,000 calls of each kind, shuffled and sent one at a time:

| Host | p50, ms | p99 |
|---|---|---|
| The service's own | 1.9, 2.0, 2.8 | 16, 18, 20 |
| One of ten busy names | 2.0, 2.4, 3.4 | 17, 21, 27 |
| A random name | 4.0, 4.5, 7.3 | 29, 31, 36 |

Three earlier runs beside more tests had medians of up to 4.0, 5.4 and 7.6 ms, and a p99 of up to 145.

Adding is the slow part. A request keeps one of its node's 1,024 seats while it waits out the lease, so a node adds at most 250 names a second. Here the cores were the limit, at 350 a second in all.
Two requests in five had to be repeated: 180,000 got `overloaded`, 104,000 `outcome_unavailable` and 31,000 `shard_unavailable`. A million names, and many certificates, were not tried.
