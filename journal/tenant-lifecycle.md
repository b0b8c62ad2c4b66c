# Suspending and deleting a tenant

## The problem

A tenant's rows lie in every shard, and its calls run on any node. Nothing could stop one, and a name that was given out again handed over the last owner's services and secrets.
A suspension must hold from its acknowledgment, with no message for each call and no cost for a dormant service.

## Suspension

None of the other options was built.

| Option | Verdict |
|---|---|
| A flag in the quota grant | Nodes ask only about busy tenants, so a lone call would pass. |
| A list in the cluster map | Nothing bounds the time that gossip takes, and every node would hold the list. |
| A new generation of each service | It races with new services, and fills histories. |
| **One row in each shard, read with the route** | Chosen. Route leases and the barrier of deploys acknowledge it. |

A warm call pays nothing, and a route that is not cached pays one more lookup of an absent key. A refusal is not cached, so the route cache needed no new kind of entry. A sublease holder
is not told: its replicas stop renewing, and confirm the entry once its sublease has run out.

The tenant's shard numbers the orders, and its leader carries them out. The node that took the request only watches. Doing the work there would be up to a tick quicker,
but needs the leader's path all the same for when that node dies. A recovery can make the tenant's shard give a number twice. Each shard therefore answers with the order that it has, and a conflict raises the number.

## Deletion

Keys begin with hashes, so no range is one tenant's. An index would cost each call with a key a row, and released stores lack it. So an erasure walks the shard: it seeks from service to service,
and finds outcomes by their expiry rows, since an outcome's own row can have a megabyte.

Checking the standing in each claim and write would fence late effects, at a lookup for each. Instead replicas stop the tenant's calls, and the erasure begins two leases later.

Generations could not start again at 1. A node that still had a sublease for the old generation 1 would have taken a grant of the new one for a renewal, and run the old code with the old secrets.
The floor that prevents this also tells old log lines from new ones, on a node that missed the word to forget them.

A usage report names the oldest generation that it counts, so one that a frozen node sends after the deletion is billed to nobody.

## A recovery can undo an order in one shard

The audit found this: a shard went on from a replica that had been down since before the deletion, and the last owner's services answered calls again.

| Option | Verdict |
|---|---|
| The check of a token asks every shard for a service from below the floor, and refuses | Built first, and removed. The services still answered calls, outcomes went unnoticed, and the only cure also erased the next owner. |
| A recovered shard serves no tenant until it has heard from all shards | Not built. One shard that is down would keep every tenant of another out. |
| **The tenant's shard spreads each finished order again in every recovery epoch** | Chosen. It uses the path that orders already take. |

Each shard's copy names the last deletion that it has carried out. One that lacks the present one refuses the tenant and is erased again. That erasure spares what lies above the floor,
since the next owner's other services may already have recorded outcomes there. The next owner's tokens, uploads and deploys wait until the round is over.

At first only tokens waited, and a service was spared if its newest generation was above the floor. The audit retried an operator's deploy through the outage. It landed on the service that had come back,
which then kept the last owner's secret and data for good. Now a service goes if any of its generations is the last owner's.

The tenant's own shard can go back too, into the middle of a deletion that the others have finished. Raising the order's number, as for any conflict, would then erase the next owner in shards that lost nothing.
So a shard that has finished that deletion does not outbid it.

That left the services and outcomes that came back to answer until the round reached them. [ownership.md](ownership.md) ends that.

## How long the orders take

Suspending and resuming usually take under half a second. A deletion takes about 5 s, plus commits in the tenant's largest shard: one for each 256 KiB of its data, for each 20 services of any tenant, and for each 1,000 keys.
