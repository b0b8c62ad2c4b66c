# One rule for health

## The problem

A death cost a quarter of a second, but a leader that was only sick stayed leader. With five nodes, syncs of 30 ms on one raised the p99 at the others from 6 ms to 57.
A third of its CPU gave 61 ms, and 30% of lost packets failed 15% of keys and writes. Only one case had a rule: [eight syncs that took a second](slow-disks.md).

## Options

These were compared by argument.

| Option | Verdict |
|---|---|
| Clients time their requests, and report a slow leader | A request also waits for its tenant's turn, for large entries and for quotas. And nobody times a follower, so nothing says that it would do better, or that a former leader is well. |
| Try another leader, and compare | It moves the lead when all are slow, and costs clients each trial. |
| The kernel's counts: retransmits, and pressure stalls | Precise, but a new event for each cause, and the simulator would test only its own model of them. |
| Each node times what a request would wait for, leader or not (chosen) | Its syncs, its timer and its heartbeats. Mates compare the sum. |

## What is measured, and why so

- **Heartbeats count by how much longer they took than the quickest on their link.** A round trip would have called a far zone sick. Only the control lane is timed. The other lanes
  have more samples, but a leader that sends large entries would look sick, and so would the next one.
- **A lossy link shows at both ends.** So a node blames itself only by the median of its links. One link has about four late ticks in two seconds at 10% loss, and one stall or one cut looks like two of them.
  So the ticks in which any link was late are pooled too, the worst three are dropped, and the lower of both figures counts. Three nodes have two links each, and need longer to see 10% of loss.
- **The timer is read at another phase in each tick.** A cgroup's period is 100 ms, and so is the tick. A third of the throttled nodes would have had every tick on time. It costs ten wake-ups a second.
- **A node judges itself by the quickest of its last three syncs, and tells others of more.** The old rule let the announced time decay by half in 2 s, so that disks which recover together moved no lead.
  With a bound of 10 ms, one hiccup of a shared disk would then have hidden a sick node for 8 s. A slow sync is now told of for four times its own length.

The bound is 10 ms plus three times a quorum's delay, for a second. It is a quorum's, as a leader can be no quicker than that.

## Staying out

A node with a CPU quota is well as soon as it is spared, and an idle disk shows nothing. No measure can tell that from a cure. So the probation starts at 10 s and doubles.
A probation ends when the others are no quorum. Without that, a sickness that moved with the load could take all nodes out of the balancer.

`ready` is unchanged, as it also says that the next disk may go. Only `/readyz` fails, which every balancer already asks.

## What failed

- **Raft's transfer alone.** It needs an append, its answer and the order to stand within 500 ms, each over a lossy link. In the simulator at 30% loss one group took nine attempts and 5.8 s,
  and 4 of 40 seeds failed calls after the 3 s. Followers now wait 300 ms and then hold the [election that follows a leader's death](failover.md), which needs nothing more from the sick node.
- **Real runs beside builds.** Our first run with 30% loss had 38% of successes, and we suspected the detours. The machine had a load of 73, and the builds took an equal share of the cores. With those at a lower priority, the same program had no failure after the second second.

## Figures

[Earlier figures](earlier-figures.md#a-sick-node-before-060) has three runs on five nodes. Runs under a load of 70 to 150 from other work, which include all on ten nodes, failed calls with any fault or none, and are left out.

## Stolen cores

Beside a throttled node the p99 stayed at 32 ms after the lead had moved, and one seed in four on three nodes missed the 3 s. Two things changed.

- **The timer's mean was at the bound.** A node that stands still for 67 ms of each 100 reads 22 ms on average, and 16 without its three worst ticks, against a bound of 13 to 16. It is now judged by the mean of the five next worst, which is about 35.
  Sixteen seeds on three nodes then held, and `NoProbation` is sought on three nodes again.
- **A sick follower came forward again** among the [lazy followers](keyed-speed.md#followers-in-reserve) with each hiccup of the others. It now stays last.

We first judged the links by their tail too. A link that had only become 20 ms longer then made its node sick, which failed `spill`.

`torpor-bench scenario sick-node --nodes 5 --services 15000 --sicknesses cpu` ran once with each build, on four cores of a machine with a load over 100. Against a healthy p99 of 40 ms, the p99 was 91 ms before and 32 ms after. The two changes were not measured apart.
