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

## What is left

A usage report has no generation, so one from a node that was frozen through the whole deletion is billed to the next owner.
It also makes the name exist again. Dropping reports for a name that nobody has created would lose the bill of a tenant for whom the operator only deploys.

**A recovery can undo a deletion in one shard.** The tenant's shard still knows the floor. So in a cluster that was ever recovered or restored, the check of a token reads that floor, and for a reused name then asks every shard.
One with a lower floor and a service from below the tenant's refuses the token. Such a tenant's tokens therefore need every shard. Erasing by the lower floor alone would be wrong, as a shard that was recovered empty has no floor either.
For the same reason, a shard with only old outcomes or deleted services is not noticed.
