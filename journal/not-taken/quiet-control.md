# A constant for control's traffic

> [A path that was not taken](README.md). None of this is in the product.

## The problem

At 400 simulated nodes, three quarters of a node's envelopes carried no call. Four sources grew with the cluster, the tenants or the network's delay:

| Source | Grew with |
|---|---|
| Any message to a node outside the pool made both beat, up to ten times a second | Nodes: 836 envelopes a second at 400 |
| An ask was repeated every 400 ms, and a claim renewed on every tick | Delay |
| Usage was one commit for each tenant, in the tenant's shard. Each busy tenant's quotas were asked for, even if it had none. | Active tenants |
| Every holder of a hot service's sublease renewed it five times a second, all at one replica | Nodes |

The target is 150 envelopes a second for each node, beside the two of each forwarded call.

## Figures

All are simulated: `torpor sim run --scenario envelopes --seed 1 --nodes 100`, at 750 calls a second a node. Each cell is the mean node's envelopes
a second, with the busiest node's in brackets. The first column already has batched usage, but calls still relied on adverts.

| Phase | Before | After | After, on 400 nodes |
|---|---|---|---|
| Idle | 135 | 107 (122) | 108 (126) |
| 5% of the services active | 347 | 118 (152) | 120 (155) |
| 55% active, and one with 15% of the calls | 490 (952) | 125 (206) | 127 (423) |
| The same, with 150 ms more for each round trip | 666 (1,584) | 128 (201) | 131 (418) |
| Every tenant has a quota, and calls take 100 ms | | 177 (339) | |

At rest, 80 are Raft's heartbeats and their answers within the pool, and up to 32 are the neighbours' beats. In the last row, 30 are
entries' questions about timeouts.

## Leaders

| Option | Catch |
|---|---|
| Beat while a pair has work, more slowly for many partners (as before) | With keys, every pair has work. |
| Ask any replica, which names the leader | The asker still needs that leader's boot and clock. And a frozen leader corrects nobody, so each node's first ask would wait for a timeout. |
| Keep a stranger's last advert as a *hint*, and have a new leader announce itself (chosen) | An election costs one envelope for each node that the leader knows, 64 to a tick. |

A *stranger* is a peer that neither shares a group nor is a neighbour. A *greeting* asks it for one advert. An ask is repeated only in a new term, after a broken link, or when its receiver
sends it back. So every place that drops an ask must say so. We missed one, an ask that expired in the leader's queue, and found it by reading.

An old hint comes with an old reading of the leader's clock, and a deadline loses 1/32 of that age in translation. An ask greets first if that would cost it more than an eighth of its time.

In `failover`, on 40 nodes, an election takes 610 to 710 ms. The keyed calls that waited for it end 5 to 7 ms later, and no later call takes over 9 ms.
We had assumed that whoever has a hint knows all five replicas. In one seed of six a call ended 875 ms after the election, until a node that uses a hint also
greeted the replicas that it does not know. A neighbour's beat gives a hint without that.

## Beats

Grants of route leases had envelopes of their own: 25 a second, and 40 on a slow network. A routine grant now rides on the next beat. Holders then renew on
every tick instead of every second one, so a lease has as much left as before. Letting the answers to heartbeats wait too would save 40 more,
but would delay every read and every grant by up to a tick. We left them.

A claim is renewed on every fifth tick, and on every tick once less than a second of it is left. That leaves 1.5 s for an election instead of 1.75.

## Usage

A node commits one batch every 2 s, of at most 512 services, and a reader sums all shards. That costs a node about 11 envelopes a second. The price is on the
reading side: one ask for each shard, and all shards must be up.

A batch names a hash in its shard, which places its rows and its receipt. So moves and splits need no rule of their own. Pool mates choose the same shard,
so that most services have one row. Rows of earlier versions stay where they are, and are one more term of the sum.

## Quotas

| How a node knows that a tenant has no quota | Catch |
|---|---|
| It asks the tenant's leader (as before) | One ask for each busy tenant |
| Each answer lists its shard's tenants with quotas | One ask for each shard, which grows with the cluster |
| The root keeps the list | A migration, and no change of quotas while the root is down |
| A grow-only summary that spreads with the beats (chosen) | A lifted quota stays in it until all nodes have been down at once, and costs asks as before. |

The summary refuses nothing, so it needs no order, no storage and no version but its size and checksum.

| How workers hold one quota | Catch |
|---|---|
| Each holds a share from the leader | Every holder may always run one call, so 16 workers would run 16 under a quota of 1. |
| Control holds the node's share, and permits calls (chosen) | A call of a tenant that is near its quota waits for two messages within its node. |

Workers report a burst at once, where a node had seen its calls one by one. The slack in a share followed the demand, so 60 to 66 calls then ran under a quota of 50 in most
seeds, where 51 had. With slack of at most a sixteenth of the quota it is 54 to 58 (`quotas`, three nodes, 40 seeds).

An ask for a share used to cost a round of heartbeats. It now counts from the leader's last round, if that is under 250 ms old. In the table's last row, that
took the mean from 208 to 177, and the busiest node from 942 to 339. On 400 nodes they were 212 and 3,229 before, and were not measured after. A tenant that is
near its quota on every node has them all ask its leader, so that traffic still grows with the cluster.

## Subleases

Control renews the subleases of all its workers together, every 300 ms, and the nodes are divided over the replicas. A replica of a service that is
hot on N nodes answers two thirds of N renewals a second, where its home answered 5N.

That is still not a constant: those five nodes pass 150 from about 40 nodes on, and by arithmetic would send about 800 at 1,000. A sublease is too short to renew much less often. One
node could renew for its pool, inside the beats, which would divide the number by five. It would also add two ticks to each renewal, and one more node that can make a sublease lapse. We did not build it.
