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

`torpor-bench scenario jobs --nodes 5 --own-code-every 100` measures the targets. So far it has run only in a debug build, with three nodes and the senders on
three cores of a machine whose load was over 100. These figures show that the command works, and say little about the targets.

| Measure | Figure |
|---|---|
| One service, 90,000 jobs | 4,047 a second done, and 7,836 taken |
| 200 services, unevenly, 250,000 jobs | 3,175 a second done |
| From the 202 to the recorded end, at half of that | p50 13 ms, p99 99 ms |
| Other tenants' jobs, while a backlog of 4,000 ran | p99 203 ms |
| Memory at rest, over all three nodes | 38 MB more with 40,000 jobs, and 86 MB with 400,000. It has to level off at 100 MB. |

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

## Left open

- New jobs are not slowed while a replica is far behind.
- Key-value data has no expiry, listing by prefix or batch with conditions yet.
- Attempts can fill a tenant's quota of concurrent calls, and its callers are then refused. On three nodes with a quota of 12 and 60 slow jobs, that hit every call through the shard's leader.
  Leaving callers a part needs shares that tell attempts from calls.
- A text message of `torpor:jobs` loses a byte order mark at its start, as the consumer reads it with `text()`.
- One of about 400 random seeds with jobs breaks `TooManyAttempts`: a job that its owner had retried once ran three times. The likely cause is that a retry takes the default of 10 attempts while the generation has no `[jobs]` (`operations.rs`). It should then give the job as many as it had.
- One of 90 seeds of `jobs` starts a delayed job 133 ms late after an election, where the scenario allows 100.
