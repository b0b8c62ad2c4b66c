# Homes, and a balancer that aims at them

## The problem

In a large cluster nearly every call is forwarded, and only whoever picks the entry can save that hop. [An earlier design](not-taken/balancer.md) chose stock HAProxy with a
written configuration, and its reasons stand. Two things are new: where the balancer aims, and how it bounds a node's load.

## Where to aim

A service's home used to be a replica of its own choice, by rendezvous hashing. A keyed call then finds its shard's leader elsewhere four times in five.
The first replica is the one that leads. But the planner evens out data, and only the *number* of shards that a node leads.

The planner's test grows a cluster from 5 to 130 nodes, one at a time. These are the worst sizes:

| Home | The busiest node's hashes, against the mean | Hashes whose home is their leader |
|---|---|---|
| The first replica | 234% | 100% |
| The same, up to 110% of the node's share of its shards (`a68ea96b`) | 144% | 80% |
| **The same, up to 110% of the mean, and more in steps only where all replicas are full** | 126% | 81% |

We had expected the first replica to be even enough. It is in a new cluster, where homes are exactly the leaders. The second row fails where a pool holds
more than its share, as at 7 nodes. What remains in the third row is the pools' own unevenness.

Homes follow from the map alone, so nothing more is stored or sent. Entries use them too, which keeps a service warm on one node. Firings keep their old choice of replica:
with them at the leader, three simulator tests that look for a firing on another node never ended. So a service with both schedules and calls is often warm on two nodes.

## Bounding the load

| Option | Catch |
|---|---|
| Bound each node's calls in flight, as the earlier design did | At 750 short calls a second a node has one or two in flight. Chance alone then crosses any bound, and sends cold services away from their homes. |
| Send a busy service to any node | Below 32 calls a second an entry forwards them, so they end at the home after all |
| **Spread a busy service over the positions after its own, as far as its share of the calls asks** | A service whose calls are few and heavy is not spread. The nodes' own spill must see to it. |

We chose by argument, and built only the last. It is one random offset before the same look-up, and other services never move.

| A service with 15% of the calls | The busiest node's calls, against the mean |
|---|---|
| By the load tool's rule alone: 60 nodes, 45,000 calls a second, even other services | Under 1.25 |
| `replay --by-map` on 10 nodes, 2,000 calls a second, and the next services at 7.5, 4.9 and 3.4% | 1.38, against 1.03 for random entries |
| `replay --by-map` again, on `66109ba8` with 500 active services. Counted as segments from clients. | 1.33 |
| Through HAProxy on 10 nodes, with and without TLS | At most 1.5, which a test requires. With no spreading it would be 2.35. |

At 200 calls a second a node, the least of 40 calls for each further node is what limits the spread. Below that rate the bound of 1.5 does not hold.
The machine was overloaded during that replay, so its times and segments say nothing, and the gain in those is not measured here.

## What went wrong

- The first version took a node's ports to be the two below its port for peers. That holds for `cluster init`, and not for `torpor up`. The addresses now come from the cluster file.
- HAProxy's `rand` modulo a spread would favour the first positions once the spread nears 2³². It is scaled instead.
