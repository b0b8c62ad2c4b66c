# One fair queue

> [A path that was not taken](README.md). None of this is in the product. [A later design](../one-fair-queue.md) is.

## The problem

The release had five fair queues, and eight different tests of whether a queue was standing. Most counted items, so a deploy of 60 KiB cost its tenant
as little as a claim of 100 bytes. The way to a shard's log had no fair queue at all. Beside 1,500 control requests, or large answers with keys, another
tenant lost up to all of its calls with keys, and route leases lapsed.

## The design

`crates/fair` has the share rule and `FairQueue`. The manual describes them, and lists the uses.

| Question | Options | Choice |
|---|---|---|
| Who goes first? | Least held now, or least cost used | Both, in that order. By cost alone, a tenant would be charged for a call of 30 s when it ends, and then wait behind floods that hold more. |
| Is cost counted before or after an item? | Start tags, or finish tags | Finish tags, so a cheap item passes a crowd of dear ones |
| How is a standing line shortened? | Drop at the head, or refuse at the door | At the door, where a refusal is immediate and has cost nothing |
| What of a flood from thousands of tenants? | No line is long, so none stands | Newcomers are also tested as one line |

These were reasoned, not measured against each other. Refusing at the door has a price: a standing line runs empty between its waves. In the crate's model, at twice
the capacity, that leaves 3% of the capacity unused.

## What each replacement gained or cost

| Replaced | Result |
|---|---|
| The line for cells, which stood after 25 ms | No gain but one rule fewer. In the simulated `overload`, sleeping calls leave 0 to 6% of the capacity unused, where they left 0 to 3%. The gate changed in between too. |
| Route reads being *behind*, with four constants | A worker has 128 reads under way, and the rest can still be dropped. The simulated `wake-storm` keeps its limits: refusals within 10 ms, and 90% of the reads' capacity used. |
| The holder's guess that a ledger is behind, and the leader's own test | Deleted. See the next section. |
| Quiet hosts | Deleted. See the table below. |
| Three kinds of semaphore for loads of code | One queue. See the same table. |
| The store's readers, who took turns by count | A tenant is charged its reads' time. Not measured by itself. |
| The waiters of the server's pools | The same behaviour with less code |

One node on eight cores, with 8,000 services, in three pairs of runs beside builds on other cores. The later build also has a new gate and driver, so this shows only that
the deletions cost nothing that we could see. Figures are p99 overheads in milliseconds, and every call counted here succeeded.

| | The release (`78c7112`) | With one queue |
|---|---|---|
| Modest tenants beside memory hogs | 10.0, 16.5, 7.7 | 12.5, 8.5, 8.6 |
| Modest tenants beside a flood | 15.0, 37.7, 48.6 | 9.9, 18.1, 6.8 |
| 8,000 wakes in a second | 4.2, 3.2, 4.6 | 2.0, 3.3, 2.0 |
| Warm calls beside three times that rate | 5.4, 7.3, 14.0 | 5.5, 12.0, 8.0 |

That storm is too small to make a queue stand. We did not repeat the full-sized one.

## Bytes under way to a shard

A lane, the log and the store's applying thread are all first come, first served. A small ask is only as quick as the large ones before it. So a node bounds the bytes that it has
under way to each group, and so does each leader, and the rest wait in a fair queue (`asks/admission.rs`). The leader's bound alone cannot do, as large asks have
filled the lane before it sees them.

`torpor-bench scenario bystander` ran three nodes and all clients on eight cores. Each cell is the bystander's success with keys, and their p99 where all succeeded.

| Beside | The release, three runs | 4 MiB under way, one run | 1 MiB and all below, three runs |
|---|---|---|---|
| Large deploys | 0%; 3 to 7 leases lapsed | 88.5%; 7 lapsed | 25–29 ms; none lapsed |
| Reads of history | 2–7% | 208 ms | 21–28 ms |
| Reads of the audit trail | 98–99% | 80 ms | 10–13 ms |
| Large answers with keys | 71–83% | 470 ms | 124–557 ms |
| Replays of those | 90%, in one run | Not run | 90–171 ms |
| Large key-value writes | 81–87% | 641 ms | 131–769 ms |
| Large key-value reads | 99–100% | 139 ms | 26–31 ms |

- **The size of the bound is the bystander's wait.** In the simulated `noisy-tenants`, with links of 33 MB/s, 219 of about 300 modest calls failed with 4 MiB, 122 with 2 MiB, and none with 1 MiB.
  At that size one large ask is under way at a time. A bound that adapts to the delay would suit more machines, and would be one more controller.
- **Lapsed leases were a fault of the store's use, and not of a queue.** Applying took a third of all CPU, mostly to decompress. Each deploy scanned for generations to drop,
  and so passed over all that had been dropped before and not yet compacted. It now fetches them by number. Deploys in 7 s rose from 4,100 to 16,800, with the smaller bound in the same build.
- **Refusing reads at the door was wrong.** A read of the audit trail asks every shard, so one refusal wasted the others' work: 958 succeeded, and 366,000 were refused. Only claims are refused now.
- **A waiting read need not hold room for its answer.** While it did, 295 calls with large reads succeeded, and 28,000 failed. Now 2,100 to 2,500 succeed, as in the release.
- **A claim's answer can be large.** A tenant's claims count as much as its recent replays brought. The first wave of a flood is still let through.

The noisy tenant pays. It reads the audit trail at 28% of the release's rate, its history at 65% and large replays at 37%, and gets about 80% as many large answers and writes. Its deploys are three times as fast.
Of its large answers, 2 to 5% wait so long to be recorded that they end as `lease_lost`. An ask that is cancelled gives its room back while its bytes may still be in the lane.

## What stayed out

**A cell host's patience.** It looks like CoDel, but begins only once a call has waited in vain. With CoDel's test in its place, a modelled host at 80% load refused 456 calls while it worked
off three backlogs of 40 ms. With its own rule it refuses none. A CPU is busy long before it is overloaded, which a pool of cells is not.

**Head starts in a storm.** Charging a wake more would let a warm call pass wakes that have not begun, but not the loads that have just ended. We did not build it.

## Stalled hosts

On 30 small virtual machines at 750 calls a second each, 20 calls were refused after 110 to 130 ms on machines that were mostly idle. We take that for hosts that were stalled, and then
read calls whose wait was over. Such a call now has 25 ms for its first turn, if its deadline allows. That is tested on a modelled CPU only.
