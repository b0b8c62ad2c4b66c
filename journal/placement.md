# Placement: which nodes hold a service, and which one runs a call

## The problem

Two million services do not fit on every node, and a wake must not wait for a fetch. So each service's
route and native code must already lie on the disk of whichever node runs it, and a node that gets a
call must find such a node without asking anybody. Between real machines a round trip costs about
2 ms and a wake about 0.4 ms, so the number of hops decides the latency.

## Who holds a service

A service hashes to a shard, and a shard is a Raft group of five nodes (or of all nodes, up to nine).
What remained to choose was how the sets of five overlap. We computed the chance that destroying k
machines at random destroys three replicas of *some* shard, with one shard per machine. For k = 3 the
figure is exact; the others are from 20,000 draws each.

| Sets of five | 30 machines, k = 3 | k = 6 | 400 machines, k = 3 | k = 8 | k = 20 | k = 40 |
|---|---|---|---|---|---|---|
| Disjoint | 1.5% | 24% | 0.008% | 0.4% | 7.9% | 50% |
| Neighbours on a ring | 4.4% | 54% | 0.023% | 1.1% | 21% | 85% |
| Drawn at random | 7.2% | 72% | 0.038% | 2.1% | 33% | 96% |

Disjoint sets win by three to five times wherever the risk is small. The price is that a loss, when it
comes, takes five shards and not one, and that a rebuilt node copies from four peers only. We took
disjoint sets. Members are first interleaved by zone, so that no zone of three holds a quorum.

Each set holds five shards, not one, with the replica order rotated. That order is the order of
election timeouts, so each node leads one shard, and ledger traffic spreads over all of them.

Our first sketch let the remainder (12 nodes, say) wrap around to the first nodes. That gave three
nodes seven shards and two nodes two. The last set now takes in the remainder and forms a small ring,
and every node holds exactly five. A test checks this for 1 to 43 nodes.

We tested zones only at 30 nodes, and missed that a ring of seven puts one zone on both sides of its seam. So at 12, 27,
42 and so on, one zone of three holds a quorum of some shards. No order of seven helps, so those sizes now end in two
rings of six, and the test covers every size up to 200.

## How many replicas

The number of replicas first followed from the number of members alone, and the limit for a zone was then raised until it could be met.
So zones of 2, 1 and 1 members gave four replicas, two of them in one zone, and its loss stopped every shard. Our tests and the simulator's
audit asked only that no zone hold a *quorum*, which two of four is not, and the audit excused whatever the chosen size made unavoidable.

| Option | Verdict |
|---|---|
| Only odd sizes | Mends 2, 1, 1, but not 3, 1, 1 or 4, 2, 2 |
| Refuse such members | A death or a removal makes the same mixes, and clusters have them already. |
| Keep all nodes as replicas, some without a vote | A second kind of replica in every protocol |
| The largest size at which each zone can stay under half (chosen) | One function. 3, 1, 1 has three replicas, and outlives a zone but no longer any two nodes. |

An operator who names zones says that those fail together, so we rank that above two separate failures. A test tries every mix of up to five
members in each of three or four zones: as founded, after each join, drain and death, and from a map with every group on every node.

## Keeping the sets few as members change

Laying out the rings anew after each change would move most shards for one new node. Replacing each dead replica with the
least loaded node would drift toward the random row of the table. So the root keeps the members in *pools*: five that may
hold a shard together, and sometimes a few spares. A shard lies within one pool, and moves to another only when that lowers
the sum of squared loads by a margin. The limits per zone and per machine are nested, so a greedy choice is always best.

`cargo test -p torpor-core placement -- --nocapture` runs the planner alone:

| Case | Result |
|---|---|
| From 5 nodes to 100, one at a time | 1,578 replicas copied, and 20 distinct sets at the end. The fullest node held at most 140% of an even share on the way, and 100% at the end. None was first in more than two shards. |
| 60 nodes, 60,000 services, a tenth of them one tenant's | The fullest disk has 107% of an even share, the busiest home 111%, and the busiest leader 157%, because shards differ in width by a factor of two. |

Our first brake only counted the silent members when one was overdue. The simulator showed it letting go just as a
partition healed: the first nodes to answer took the count under the limit, and the rest were declared dead. Time under
the brake now does not count as silence.

## Who runs a call

| Option | Hops | Copies of warm code |
|---|---|---|
| Always the service's home replica | 1 for four calls in five, even in a cluster of five | 1 |
| The entry, if it is a replica; otherwise the home | 0 up to nine nodes; 1 for most calls beyond | Up to the number of replicas |

We took the second, by argument and not by measurement. A hop costs five wakes between real machines,
and a call that runs at its entry cannot be lost with a second node. In a large cluster an entry is
rarely a replica, so the two options converge there. The cost is in small clusters, where a service
is woken once on each node that gets its calls and takes cache space on each.

The home is the replica with the highest rendezvous hash among those that advertise a route lease and
have answered within 250 ms. A failed home's services thus spread evenly over the other four, with
nothing to agree on.

## A removed node

Peers shut a removed node out, so it never gets the map that says so, and with no shard it had no lease to lose: it stayed ready for good. Telling it in the
refused handshake would miss one that only accepts connections, or that is cut off. Instead a node with no shard is ready only while it is not leaving and
hears a node that serves, and the root removes one that answers only once it says that it is not ready.

## The root

The root group holds the members and plans the moves; [handover.md](handover.md) has the protocol. Each node caches the map
in its store, and has the one that it began with beside its credentials. So a node with an empty disk learns its groups from
any peer, and calls and deploys never touch the root at all. Such a node first called itself ready by its old map, in which
it had no groups yet, and so invited the loss of the next disk. Waiting until its map is as new as its peers' was not enough
either: `stale-peer` lets it hear only a node that missed the same moves, and it was ready without its code.

| Who vouches for the map | Verdict |
|---|---|
| A majority of members | A greeting to 500 nodes at each start, and they too may all have missed one plan |
| The root, at every start | No restart would be ready while the root is down. |
| The root, unless the disk is whole and the root has answered since it last was not (chosen) | That mark is the store's trust in one more group, `GroupId::MAP`, so each way to lose a disk already takes it away. |

A move in the root's map may be over, so the node also waits until each leader that it learns from has committed an entry
since its start. Every reboot counts as such a case, since no disk [proves itself](rejoining.md) then.

The root's leader probes 20 members a second in turn, whatever their number. Having nodes report their neighbours would
notice a death sooner at 1,000 nodes than the 50 s of one round, but a node is replaced only after five minutes anyway.

## Details of moves and splits

- Beyond that, a shard's replicas are spread over as many zones and machines as possible. Members whose
  addresses have the same host count as one machine. A small zone's nodes hold more than a large one's.

- A leader that does not hear the nodes of a move hands the lead to a replica that does.
- No replica is copied onto a disk that is [short of room](../docs/storage.md#the-reserve) or [hangs](../docs/disks.md#slow-disks), and no shard is split beside one. A move that meets one is
  given up after 10 s, and its copy is collected. Once three moves have filled a node's disk, it gets no copy for 10 s. That pause doubles with each further one, up to ten minutes.
- A move can lower a shard's quorum, as from four replicas to three or from two to one. Unnoticed damage could then lose data. So the replicas that stay first [scrub](../docs/disks.md#the-scrub) their store and code, at up
  to 128 MB/s, and mend any damage from the others. They log `ReadingBack`.
- A node that finds damaged rows exits, which could cost the shard its quorum. So if the replicas that leave are down, and no
  other can be spared, that scrub is done only for a move that leaves fewer replicas than the quorum was.

Each replica copies the shard's rows, recorded outcomes included, while the shard goes on. That takes as much disk again as
the rows have, but none for code. The pause at the end is the same short one at any size, as for a move. A replica that was
down during the copy makes its own afterwards, and leaves the shard's calls to the others meanwhile.
