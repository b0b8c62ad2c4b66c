# Quotas, audit and usage for a tenant that lies in every shard

## The problem

A tenant's services hash over all shards, and its calls run on any node. A quota is a sum over them. The call path may
not wait for it, an import of millions of services may not pay for it, and released clusters already have services that
no counter has seen.

## Services and storage

| Option | |
|---|---|
| Reserve in the tenant's shard before each change, and settle after it | Exact, but three commits for every deploy, and a crash between them leaks a reservation. Needs a migration. Not built. |
| Ship each change to the tenant's shard from an outbox | No wait, but the third of three quick deploys passes a quota of two. Not built. |
| Count all shards for each deploy | No state, but racing deploys all see the same count. Not built. |
| **An estimate that only rises, and a census when it leaves no room** | Built. A tenant with no quota costs one read. The census repairs every drift, and finds the released services. |

Measured one after another on three nodes (`torpor-bench tenancy`, first run, medians): a change that skips the quotas
1.8 ms, a deploy with no quota 2.2 ms, under quotas 3.9 ms, and refused after a census of 200 services 4.0 ms.

Storage first counted only the code of current generations, because a tenant could not free its history. That let uploads fill a disk under
any quota. Now everything counts, and `torpor prune` frees it: see [disk space](disk-space.md).

## Concurrent calls

Each node asks the tenant's leader for a share, in the background. Dividing the quota evenly needs no messages, but with
400 nodes a quota of 100 is then meaningless.

At first a node asked about any tenant that it saw running at a tick, and the leader answered from its disk. The
simulator's wake storm allows one read per wake, and failed with 2,018 reads for 2,004 wakes. That was small with a few
tenants, but a storm over 40,000 would pay it thousands of times a second. Now a tenant must be seen at two ticks in a
row, or have several calls at once, and a new leader lists the tenants that have quotas, and answers for all others from
memory.

### Tenants with no quotas

A node still asked about each tenant with lasting calls or writes every 5 s, so its RPCs grew with its tenants.

| How a node knows that a tenant has none | Verdict |
|---|---|
| Each answer lists its shard's tenants with quotas | One RPC for each shard, which grows with the cluster. Not built. |
| A summary that spreads with the beats | Nothing bounds its delay, and a new quota must bind within 10 s. Not built. |
| The root stores the list | A migration, and no change of quotas while the root is down. Not built. |
| **The root's leader gathers a summary in memory, and says how old it is** | Built. A node trusts it for 7 s. Without one it asks about each tenant, so nothing new must be up. |

In `quotas`, twelve busy tenants caused 36 RPCs in 12 s. Now they cause none, and the node asks for the summary six times. The root's leader answers
one such question in 2 s for each node with many tenants, and asks each shard as often. A tenant that has a quota, or one of its bits, costs what it did.

At first a node asked for the summary only when it was about to ask about a tenant. That is every 5 s, so each summary was too old by its first use, and nothing was saved.

### Refusing only on fresh word

A node first refused by whatever share it had, and only then asked again. With a quota of 50, 48 calls on one node left another a share of 1, and 30 s
later that one refused 5 of 6 calls. A raised quota was ignored in the same way. No simulated check judged a refusal of a call for its quota.

| A call that is past an old share | Verdict |
|---|---|
| Is admitted while the node asks | Any burst after a quiet second passes the quota whole. |
| Waits for an ask that began after it came | Exact, but a flood then asks once per round trip. |
| Is refused until the leader recalls the share | A new message, and a wait for silent nodes at each raise |
| Waits, unless the leader has *capped* the share within 1.5 s (chosen) | A cap is a lease. A change of quotas is acknowledged once it has run out, which needs no message. |

Key-value writes follow the same rule: one that an old quota refuses is sent again under a fresh one.

Shares in proportion to demand could not stay. A capped node sees only one call more than its share, so a small share never grew, and a new one was given
while others still ran their calls. Now those that want most get equal shares, out of what no other node holds.

In the `quotas` scenario, with a quota of 50 on five nodes and calls of 2 s:

| Slack that a node gets beyond what it wants | Most calls at once |
|---|---|
| Half of the free room, divided by the nodes | 98, as each node got the same room |
| The same of what no other was given, and at most its own demand | 57 |

A flood of 250 calls a second caused 47 asks in 6 s, and one of 5,000 caused 36. We first let a node give its share back early only once a second, to bound
asks. Calls that ended over two ticks then kept other nodes capped, in 4 seeds of 40. It now does so whenever its calls have halved, which no flood causes.

That still refused 46 of 48 calls on one node, right after 48 had ended on another: the share came back only at a tick, never if fewer than half of the
calls ended, and a cap stood for a second. Both savings are needed only while calls keep coming. So after a *lull* of 25 ms with no new call, a node gives
back as its calls end, and asks again before it refuses. Floods ask as seldom as before.

## Calls a second

Short calls that follow each other never make a node ask about their tenant, so each node now counts them by the tenant's hash, and asks from the sixth in a second. The share comes in the same grant.
We considered putting the quota into [every shard's standing](tenant-lifecycle.md), which would spare tenants without it the count. But each new customer would then cost a commit in every shard.

## Audit

An entry in the tenant's shard would be a second commit, which can be lost. So it lies in the service's shard, is written
by the change itself, and is dropped with its generation. Reading asks every shard, as listing services does. The key
starts with the tenant, to make a page one range, and ends in the service's hash, to make it splittable.

## Listing tenants

A tenant's row lies under its hash, so each page in the order of names read all of them: 12 to 200 ms at 40,000 tenants. A second row under
the name now makes a page one range in each shard. Listing in the order of hashes would have needed no row, but pages are sorted, and tenants
that only have services are found by name.

Stores of 0.2.0 lack those rows. Filling them in by pages would need a command, a cursor, a chore for leaders and the old scan for the meantime.
Instead a leader's first entry writes all of a shard's at once, about 30 bytes each. So does the first entry that creates a tenant, if it comes
earlier. Replicas that were upgraded at different places in the log therefore have the same rows after the first new election.

## Usage

A row per call would put a replicated write behind every wake. Nodes sum in memory and report [in batches](usage.md).

## Shares, counts and reports in detail

A tenant's services lie in many shards. Each reports its growth to the tenant's own shard, so the total can be off by 64 KiB for each shard. Near the quota, Torpor therefore *counts*: it asks every shard.

Until the first count after an upgrade, a restore, a recovery or a change of quotas, calls are judged by the last known total. Near the quota, a key-value write skips its wait for earlier writes if its call has under 800 ms left, or once 12 MiB of writes wait behind it.

The leader of the tenant's shard gives each node a share of `concurrent_calls`: what the node wants while there is room, and equal shares when there is not.
A node renews its share once a second, and gives it back as its calls end. While new calls keep coming, it keeps the share until their number has halved, and then gives the rest back within 300 ms.

| Case | What happens |
|---|---|
| A call is beyond its node's share | It waits for at most 100 ms while the node asks for more. It gets 429 only if the leader has just said that there is no more. That answer stands for up to 1.5 s while calls come less than 25 ms apart. |
| A node has no share | It may always run one call of the tenant, and up to five before it has asked. So the tenant can pass its quota by that much on each node. |
| A node has had no call of the tenant for a minute | It has forgotten the quota. It asks once it has more than four calls, or has had calls for 100 to 200 ms. Calls beyond the fifth wait for the answer, unless it has asked within 10 s. They are admitted if that takes over 100 ms. |
| A node has to ask about eight tenants or more | It gets the list of tenants with quotas from the root's leader. It asks about an unlisted tenant only for calls beyond the fifth. |

Once a node has had more than five calls of a tenant in a second, it asks the leader of that tenant's shard for a share of `calls_per_second`, and again each second. It gets what it asks for plus a part of the unused rest, or an equal
share if the quota is too small for all nodes. No call waits for that.

Unreported sums outlast a kill of the node, in a file beside its [witness](../docs/disks.md#the-two-witnesses) in `/dev/shm`. A node that cannot write that file logs `UsageNotKept`.
A node that is being removed waits up to 30 s for its last report, and `torpor up` keeps the file in its folder while it is stopped.
