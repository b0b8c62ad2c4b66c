# Jobs: in the service's own data, claimed and recorded in batches

## The problem

A service that needed a delay or a retry had to poll by a schedule, so it was never dormant. Jobs must cost nothing while they wait, one
service must run 10,000 a second, and a million of one tenant must not hold up another.

## Decisions

None of the other options was built, so these rest on reasoning and not on measurements.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Where a job lies | Among its service's key-value rows, under a name that no manifest can grant | Rows of their own would each need a quota, a purge, a split, a backup and a tenant's erasure. This way only two small rows for each service do. |
| How a leader finds work | One index row for each service. It lies at time zero while the service is busy, so it is not rewritten. | An index of jobs by due time, as for ticks, puts one service's backlog before everybody else. |
| How a job is taken | As an activation with no cell, whose one effect is a fenced key-value write | A write from the entry would need its own route, quota and fence. With a guest's fence, a failure is told only once the job can no longer come to be. |
| Keys | The ID is made from the key, and the job's row is its record | The ledger lies in another shard, so a key and its job could not be written in one step. |
| Claims | One entry at a time records what has ended and claims the next. An attempt counts from its claim. | Counting from the guest's start takes a third commit, or else lets a job that kills its node run without end. |
| A leader's end | The node goes on renewing its attempts' claims, and gives back those that it never started | Taking them all for lost would repeat jobs at each move, and use up their attempts. |
| The clock of delays | The wall time that a quorum of replicas has reached | The group's clock loses 3%, and stands still without a leader. Over 30 days that is a day. It still ages records, which must never go early. |
| How many start | A window of young attempts, from 16 to 1,024, that shrinks when one has waited for 10 ms. A refusal pauses only its service. | Queueing attempts for cells would put them before callers. |
| A schedule's attempts | The firing is the first. The entry that records its failure makes the job. | Sending a job for each tick triples the commits of ticks that succeed, and a leader can still die between the claim and the send. |
| A Worker's batch | One message | Gathering messages needs a claim that spans jobs, and a result for each. |

## What it costs

- A job that succeeds takes its own entry, and a share of two of the leader's.
- It takes about 500 bytes of its service's quota beside its request, as room for the cause of a failure is set aside at once.
- A lost attempt is tried again only after a lease, and counts although its guest may not have started.

## Figures

`torpor-bench scenario jobs --nodes 5 --own-code-every 100` measures the targets. These first figures are of a debug build, with three nodes and the senders on
three cores of a machine whose load was over 100.

| Measure | Figure |
|---|---|
| One service, 90,000 jobs | 4,047 a second done, and 7,836 taken |
| 200 services, unevenly, 250,000 jobs | 3,175 a second done |
| From the 202 to the recorded end, at half of that | p50 13 ms, p99 99 ms |
| Other tenants' jobs, while a backlog of 4,000 ran | p99 203 ms |
| Memory at rest, over all three nodes | 38 MB more with 40,000 jobs, and 86 MB with 400,000. It has to level off at 100 MB. |

### The lanes that every job passes

In a release build on a quiet machine of 32 cores, five nodes ran 8,829, 9,774 and 22,525 jobs a second for one service, and 9,416, 11,926 and 15,846 for many. The first two runs lost time to
their host. At half of those rates, the p99 from the 202 to the end was 175, 36 and 41 ms. Only 8 cores were busy.

Each of five replicas applies each job, on one thread for all of its shards. A profile gave that thread 38% of all CPU, or about 55 µs for each job on each node. So it allows 18,000 a second at most.
Half of its time went into scans of the lanes: each has the store sort its recent changes, among which jobs' random IDs lie everywhere, and seek in every run on disk.

| Option | Verdict |
|---|---|
| IDs that begin with the time | Not built. They shorten the sort, but not for keys, and leave the seeks. |
| Consecutive places in the lanes of ready and running jobs, read by key | Chosen. The thread's part fell from 38% to 29% for many services, and from 40% to 32% for one. |

The profiles before and after are one each, on three busy cores, and the second is of a debug build. The rates have not been taken again in a release build. What remains is about twenty
changes of rows for each job, of which four are its receipt's. The next step is to apply different shards on different threads.

### What holds memory at rest

500,000 jobs over 5,000 services took 108 MB more on five nodes after a cold restart, or 216 bytes each. That sum counts five replicas, and most of it is a cache that was still filling.

One node of a release build then got delayed jobs of 200 bytes for 20 services, on a busy machine. Each figure is one reading of its processes' anonymous memory, 10 s after a kill and a start.

| Jobs | MB more than with none | Bytes for each job | Bytes for each job since the row above | MB more before the kill |
|---|---|---|---|---|
| 100,000 | 7.0 | 70 | 70 | 41 |
| 500,000 | 16.3 | 33 | 23 | 64 |
| 1,000,000 | 23.0 | 23 | 13 | 79 |
| 2,000,000 | 28.2 | 14 | 5.2 | 96 |
| 5,000,000 | 33.2 | 6.6 | 1.7 | 117 |

The last column is from 20 s after the sends, so it has what their load left in caches and in the allocator. It had not levelled off, and was not traced.
`heaptrack`, with `TORPOR_PLAIN_HEAP=1`, showed what the node held after a start with 5.2 million:

| Held by | MB | Bound |
|---|---|---|
| Summaries of segments, with their filters. `Scrub::warm` loads them after a start. | 17.2 | Half of the store's cache, which is 16 MiB at most. It was reached. |
| Directories of runs, which stay in memory | 6.8 | None: 1.3 bytes for each job. It follows the bytes stored, so larger jobs take more. |
| The replayed journal | 0.4 | The store's changes in memory. The first guess had blamed this. |

The heap had nothing of the dispatcher's that grows with the jobs. At that slope ten million take about 42 MB on each replica, which is 4 bytes a job. Five replicas together take 21, and so miss
the target of 10. That is an extrapolation, and leaves out what 100,000 services add.

Without the warm summaries the five would be near the target, but the first lookups after a start would read the disk twice. They serve all rows and not only jobs, so they stay.

## A record from outside

A script that shares no code with the project sent jobs by a call, by the control API and from JavaScript, with keys, delays, failures, cancels and retries of dead jobs. Each guest reported its start,
its progress and its end to the script. Beside them ran keys that expire, and batches that move amounts between accounts.

| Nodes | Jobs | Guests started | Faults | Broken |
|---|---|---|---|---|
| 3 | 3,937 | 6,585 | 15 | Nothing |
| 3, at four times the rate | 10,398 | 16,594 | 14 | Nothing |
| 5 | 4,862 | 8,206 | 21 | Nothing |
| 3, with one wrong clock at a time | 5,112 | 8,518 | 16 | [One job started about 10 ms early](bugs/wrong-clock-shortens-delay.md) |

The faults were kills and freezes of leaders and of all nodes, whole and partial cuts, killed cell hosts, and emptied disks. No job was lost, had too many guests or two at once,
ran an old generation, or ran after its cancel. 181 ran again after a success, each beside a fault, as the manual allows.

## Wrong guesses

- The first runs showed up to three times the idle CPU while jobs waited. The store was sweeping the receipts of the sends, which last 12 s. Afterwards its threads were idle, and the benchmark now waits for that.
- The simulator took a guest to run for its whole sleep after its response, and saw too many at once. Its host had died, which ends the attempt as a success.
- JavaScript gave each message a header with the time of its sending. That counted as a credential, so a repeat with its key was refused.

## A delay after a hidden pause

A node read the wall clock every 100 ms, and counted on from there. So a job that was sent just after its machine's clock had stood still was dated too early. One of about 650
random seeds with jobs showed that as `JobTooEarly`, by 8.5 ms after a pause of 14 ms.

| Option | Verdict |
|---|---|
| Hold each delayed job until the next reading | It adds up to 100 ms to each 202 |
| Let each turn's reading replace the node's vote | It changes the time of schedules too, which have no such promise |
| Read the wall clock in each turn, for the start of delays alone | Chosen. It costs one read of the clock in a turn. |

That is not enough where the peers paused too, as on one machine: after more than a second their stale readings outvote the fresh one. So for a lease after its own clock has jumped
ahead, a leader dates no delay until the others agree. A clock that is really set ahead holds up delayed sends for that long, once.

## An attempt without its claim

A leader that is cut off is usually its own holder, and loses its route lease too, which hid the lack of this guard from the first scenario. Now the leader's cell hosts die first, so
that its attempts run elsewhere. It then loses only the lane that keeps it leader.

## Four wrong answers, traced

| Sign | Cause | Remedy |
|---|---|---|
| `TooManyAttempts`, in one of 2,000 seeds on one node: a job with 2 attempts ran 12 times | It was retried while its generation had no `[jobs]`, and got the default of 10 | A retry gives the job as many as it was sent with |
| `JobStuck`, as often | [A backlog took every cell that came free](#a-backlog-took-every-cell) | The holder keeps turns |
| A delayed job was 133 ms late after an election, and another 396 ms behind a backlog | Both had their cells in time. The simulator makes a few wakes slow, and these took 119 and 389 ms. | The scenario measures to the cell, with 50 ms allowed in place of 100. It holds the guest's start to the promised second. |
| Callers were refused while jobs ran | [Attempts took the whole quota](#a-part-of-the-quota-for-callers) | They stop at three quarters |

The third had been listed as a fault of elections. Its trace showed the claim 9 ms after the job's time.

### A backlog took every cell

Both seeds had a node with one cell. A refused service pauses for up to a second, while a service whose attempt has ended claims its next at once. So the cell was free for
a millisecond at a time, and one tenant's job was refused for as long as another's backlog lasted. Two services of one tenant met the same on any node, at that tenant's half of the cells.

| Option | Verdict |
|---|---|
| The leader ends the longest pause whenever an attempt ends | It knows only its own shard, and a node runs the attempts of many |
| Attempts wait in the holder's queue | They would stand before callers, and hold their claims meanwhile |
| The holder keeps a place for each service that it has refused | With hundreds refused, all cells would be idle and kept for somebody who is pausing |
| It keeps one place, for whoever it has refused for longest | Chosen, among tenants and among each tenant's services. It costs one idle cell, for up to a second. |

### A part of the quota for callers

Shares follow demand, so a node that only ran attempts came to hold the whole quota. A share now says how many calls the other nodes have, and an attempt is refused
once the sum reaches three quarters. It is judged before it counts as demand. Unlike a call, it gets no burst before the node knows the quota.

Counting attempts twice in a node's demand was the other option. That keeps the spare calls on the wrong node, and another's callers get them only after a second.
The price of the rule is that jobs wait for as long as callers alone use three quarters of the quota.

## Left open

- New jobs are not slowed while a replica is far behind.
