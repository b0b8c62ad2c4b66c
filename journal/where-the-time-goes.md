# Where the time goes

**The question.** At the brief's full size, how far is each phase of the main job from what the machines could do, what do they spend their time on, and why are the last ones last?
Earlier runs on 400 machines sampled three of them, and the rig on one machine was tuned to those figures. Only a reading of every machine can say whether the tail is slow machines, uneven work or waiting.
The brief names the size, and 60 machines have behaved differently from 400, so it takes 400. Six first try the script.

## The run

One run of release 0.5.0 (`994fd73c`) with its defaults, by [`scripts/fleet`](../docs/load-tool.md#the-main-job-at-full-size). It had 400 two-core virtual machines in three zones, and 40 three-core load machines.
Their traffic passes through a tunnel that uses their own cores. A fixed piece of work took 34 to 89 ms on them, and 52 at the median. We held them for 15 minutes.

There were 2 million services of up to 40,000 tenants, 5% of them active: one in 40 with its own code, 0.5% JavaScript and 0.1% Python. The peak is 300,000 calls a second, a tenth of them keyed.
The storm woke 47,394 services with their own code in one second. Each run began from a restart with a cold page cache.
No answer was wrong, and the audit found every service. 4,945 of 46 million answers were late by the load tool's rule.

## The table

Shares are of a machine's two cores, as the kernel counts them, and are means over all nodes until 90% were done. *Sending* is the tunnel with the kernel's other threads. *Stolen* is time that the host gave to others.
The watching itself took 2%. A disk was busy for at most a quarter of the time, and no phase waited for one over 2% of it.

| Phase | Took | Limit | Half, 90% and the last were done | Computing | Sending | Stolen | Idle, and for what | Why the last were last |
|---|---|---|---|---|---|---|---|---|
| Founding | 4.1 s | Not counted | 2.0, 3.1, 4.1 s | 17% | 17% | 8% | 59%: peers and elections | They used what the others did, so they waited for others |
| The first JavaScript and Python uploads | 59 s | 12 s: the same on six machines | 23, 39, 59 s | 4% | 9% | 6% | 83%: one node's compile | Slower machines: 17% stolen |
| Deploying 2 million services | 158 s | 14 s (1) | 156, 158, 158 s, of the load machines | 29% | 36% | 12% | 16%: the slowest node of a quorum, by inference | No tail: all 40 ended within 6 s |
| A cold restart of all nodes, twice | 3.6 and 2.7 s | 1.0 s: its own CPU on two cores | 1.7, 1.9, 3.6 s; 1.7, 2.0, 2.7 s | 30% | 24% | 10% | 36%: peers and elections | Slower machines: 19% and 17% stolen |
| A wake at the peak, by the map | p50 8.0 ms, p99 83 (2). 99.991% good. | 2.2 and 25: the floor | Entries' own p99: 35 ms, 91, over 1% failed | 28% | 31% | 7% | 34%: the next call | Slower machines: see below |
| The same at random entries | p50 21 ms, p99 235 (2). 99.60% good. | 4.5 and 56: the floor with a hop | 181 ms, 304, over 1% failed | 30% | 38% | 9% | 23%: the next call | The same, at the entry or at the holder |
| The storm, by the map | 1.13 s. 99.989% good. | 1.03 s: its last call is sent at 1 s | 1.01, 1.04, 1.13 s | 33% | 33% | 6% | 28% | Slower machines: 15% stolen |
| The storm at random entries | 2.14 s. 97.8% good. | 1.06 s | 1.96, 2.13, 2.14 s | 32% | 39% | 10% | 18% | By inference a starved load machine, which reaches every entry |

1. The compiles took 7,100 core-seconds. Taking 400 GB out of the tunnel once takes 3,700, at what sending it cost the load machines. Hashing it takes about 250. That is 11,000, on 800 cores.
2. From the 20 load machines that lost the least time to their hosts, and so is the floor. From all 40 it is 10 / 181 ms and 25 / 512, with floors of 2.9 / 72 and 5.7 / 120. The shares of good calls are from all 40.

## One call

Mean ms of good calls at the peak, from those 20 load machines. `queue` is all of a node's time outside the cell: sockets, the hop, the check of the clock and a key's commit.

| Call | All | The client and its packets | `queue` | Loading the code | Running |
|---|---|---|---|---|---|
| By the map: a typical wake | 8.0 | 3.8 | 3.2 | 0.7 | 0.4 |
| Its slowest 1% | 126 | -4 | 118 | 7.5 | 4.4 |
| A typical call with a key; its slowest 1% | 15; 152 | 4.1; -4 | 10; 153 | 0; 0.5 | 0.4; 2.3 |
| A typical wake of the storm; its slowest 1% | 10; 198 | 4.5; -9 | 3.0; 132 | 1.7; 36 | 1.2; 40 |
| At random entries: a typical wake | 20 | 4.5 | 14 | 1.2 | 0.8 |
| Its slowest 1% | 303 | -1 | 278 | 17 | 9.0 |

A negative figure means that `Server-Timing` adds up to more than the client waited. We take that for a node's [estimate of when a request arrived](unread-time.md), and did not trace it.

## The slow machines

By the map at the peak, with the entries ranked by the p99 of their own wakes. Times are in percent of one core.

| Entries | Their share of the slowest 1% | Calls, against the mean | Fixed work, ms | Stolen | Idle | The front waits for a core | The tunnel waits |
|---|---|---|---|---|---|---|---|
| The quicker half | 1% | 0.97 | 52 | 5 | 79 | 38 | 80 |
| The next 40% | 12% | 1.03 | 53 | 15 | 61 | 60 | 109 |
| The next 9% | 60% | 1.05 | 56 | 48 | 38 | 104 | 227 |
| The slowest 1% | 27% | 0.92 | 57 | 94 | 20 | 147 | 446 |

The logarithm of an entry's p99 correlates with its stolen time by 0.78, with its processor's speed by 0.11, and with its calls by 0.09. Four entries had 95% of the failures.

## Beyond the peak

| Calls a second | Good by the map | At random entries | Nodes' idle time, by the map |
|---|---|---|---|
| 300,000, in the first 5 s after the restart | 99.88% | 97.0% | 32% |
| 450,000 | 99.40% | 85% | 21% |
| 600,000 | 96.4% | 56% | 11% |
| 900,000 | Not measured | Not measured | |

At 900,000 the load machines had no idle time, and sent up to 4.6 s late. That also spoilt the seconds after it, and made 40% of the failures by the map at 600,000.
Over the whole run at random entries, 87% of the refusals had the cause `network`. By the map, 47% had `core_queue`, 26% `network` and 22% `host_cpu`.

## What follows

- **The tail is a tenth of the machines, and it is not their work.** They hold 87% of the slowest wakes by the map. The quicker half have a p99 of 35 ms or less, which is within twice the limit. So move calls off a machine that has lost its cores. Evening out the load can gain nothing.
- **A typical call pays for packets.** Sending takes more of a machine than all of Torpor does, and the code's load and run are 1.1 of a wake's 8.0 ms. The hop adds 12 ms to a typical wake, where it adds 2.3 to the floor.
- **Calls are refused while a quarter to a third of the cores idle.** A rule that goes by the deadline has that room to use.
- **A deploy is eleven times its limit,** the widest gap here, though it is not on a call's path. Nodes sent about 500 GB for 400 GB of uploads, and the front waited for a core six times as long as it ran.
- **Real apps are not in this table.** With them a core makes [about 120 calls a second](earlier-figures.md#a-mix-of-languages-before-060), so these machines would be full at a third of the peak. There the guests' CPU is the limit, and one machine shows it.

## What went wrong in the method

- We gave the load machines too few cores. The three with the most stolen time doubled the p99 of all 40, and from 600,000 calls a second the tools' own delays count as failures. Give each twice as much for the next run.
- We chose the calmer half after we had seen that. The choice goes by stolen time alone, and each load machine calls all nodes alike.
- The floor ran a minute before the first run, and the hosts' other work changes by the minute.
- A call's answer does not name its holder, so at random entries a slow holder shows at every entry.
