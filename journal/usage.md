# Usage in one batch for each shard

## The problem

A node reported usage one tenant at a time, to that tenant's shard, ten times a second. Each report was a commit on five other nodes, and roused them to beat faster.
In the simulator (`envelopes`, 100 nodes), that was 180 envelopes a second for the mean node, beside the beats. The whole budget is 150.

## Options

| Option | Verdict |
|---|---|
| Report less often | Usage would lag without bound as tenants grow. |
| One batch to each service's own shard | All holders of a hot service would commit in one shard, and a split would cut a batch in two. Not built. |
| One batch to a shard of the node's own, and a reader sums all shards (`7626d58c`) | No message leaves the pool. But a reading needed every shard to be up, and a lost shard took a part of every tenant's usage. Growth of storage still went one tenant at a time. Removed. |
| **One batch to each shard of tenants, whose leader gathers the batches of all nodes** | Built. A reading needs only the tenant's shard, and rows and journals keep their released form. |

We had rejected the last one because a node's commits would grow with the shards. They need not: a batch that is late anyway is *patient*, and its leader commits all such once a second.
Only the request and its answer grow, by two envelopes for each shard in 50 s. That is 16 a second at 400 nodes and 40 at 1,000, and it is the price of the stronger promise.

A batch is one envelope of ordinary reports, each with its own receipt, so a split needs no rule. A node goes round the shards in 50 s at the most. It goes faster while that takes under
2.5 batches and 10 reports a second, which keeps a few tenants' figures 2 s fresh. No follower waits to hear of a report, so it commits as quietly as a key does.

## Gain

`torpor sim run --scenario envelopes --seed 1 --nodes 30`, the mean node's envelopes a second for Raft and for RPCs. An idle node has 79.

| Phase | One tenant at a time | To the node's own shard |
|---|---|---|
| 5% of the services active | 257 | 87 |
| 55% active, and one hot | 261 | 88 |
| The same, with 150 ms more for each round trip | 310 | 90 |

To each tenant's shard it is 116, 95 and 99. The first phase includes the burst that the budget allows.
