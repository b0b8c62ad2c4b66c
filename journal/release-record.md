# The record of 0.6.0

**The question.** Does a real cluster keep what the brief and the manual promise while its nodes fail under load? A model that had written none of the code listed the promises,
recorded what clients sent and got, judged that record against the list, and read the new code for ways to break it.

## The method

Each node is a process of the release build with one core's settings, in a network namespace of its own. Clusters had 3 to 5 nodes, and one grew to 12. All nodes and clients shared four cores of a machine whose load was about 100.
So the record shows what is right or wrong, and says little about speed.

There are two loads, each with its own judge. Neither shares code with `crates/check`, and neither is in the repository.

| Load | Sends |
|---|---|
| Earlier features | Deploys, canaries, rollbacks, secrets and deletes; calls with keys and their duplicates; callees; work after the response; counters and registers; schedules; streams in both directions; files; domains; tokens; quotas |
| New features | Jobs by all four ways, with delays, keys, failures, cancels and retries; WebSockets and event streams, with publishes from guests and owners; changes that must be prepared, some sent to two nodes at once; keys that expire; batches with conditions; tenants that are suspended, deleted and made again |

A third of the second load's calls use shared HTTP/2 connections, and a tenth TLS. Guests report each run to a server outside the cluster, so the judge also sees runs that no client hears of.

For kept images, 18 Rust services of three tenants share one engine, and differ in 8 KiB to 3 MiB of their data. Each call sums its data, searches its whole memory for the marks of other calls, and then writes marks of its own, also into pages that it grows.
JavaScript and Python services keep their settings and up to 2 MiB derived from those in their top-level code, and each call checks and then changes samples of that. Each cell host had 20 to 56 files of images mapped.

**The judges can fail.** The new one found all of 49 faults that were written into a record, one at a time. The older one found 59 of 61. It missed two late answers, in a record whose client had stalled 547 times.

## The promises

| Page | Promise | Judged by |
|---|---|---|
| The brief, [Promises](../docs/promises.md) | An acknowledged change is never lost, and makes one generation. No later call runs an older one. | Both loads |
| | A key has one outcome, and its guest runs once. No result is stale, and nothing acts after a failure. | The earlier load |
| | A refusal comes within its deadline, and nothing is run again unasked. A failed stream never looks complete. | The earlier load |
| | Ticks run at most once and are all accounted for. Domains, tokens and suspensions hold from their acknowledgment. | The earlier load |
| [Jobs](../docs/jobs.md) | After a 202 a job ends once, as done, dead or cancelled. A refused one never runs. A key makes one job. | The final listing, and the guests' reports |
| | At most `attempts` guests start, none before its delay or after a cancel, and never two at once. `concurrency` holds. | The guests' times, and a counter that each attempt raises |
| | An attempt has the request as it was sent, and the present generation. A move or a deploy repeats no success. | The guests' reports |
| | Jobs wait while their tenant is suspended or their service is deleted, and never run for a name's next owner | The same |
| | A job starts within a second of its time. Jobs yield to callers. | Counted only, and [one experiment](bugs/jobs-take-their-callers-cpu.md) |
| [WebSockets](../docs/websockets.md) | Messages reach a guest in order, at most once, and on the present generation. No client forges an attachment or makes a job of one. | A count in the attachment, and the guests' reports |
| | A subscription holds from its answer. A publish that succeeds reaches each subscriber once, or that is closed before a later one. A refused one reaches nobody. | Each connection's messages |
| | No message reaches another service or another owner. A connection closes only for a cause. | The same, with equal names in all tenants |
| [Top-level code](../docs/preparing.md), [Secrets](../docs/secrets.md) | Every call after a change starts from an image with that revision's variables and secrets. A revision has one image. | What each call, attempt and message reports |
| | No secret and no job's header lies open on a disk, in a log or in the bucket | A plain search, which cannot see into compressed records |
| [Shared code](../docs/shared-code.md) | A call starts with exactly its own service's memory, and nothing of an earlier call | The sums and marks above |
| [Key-value data](../docs/key-value.md) | A key never expires early or over a second late, and never comes back | Seven reads of five kinds around each expiry |
| | A batch is whole, linearizable and made once. A condition fails only if it does not hold. | A chain of conditional writes, and a lock with a time to live |
| [Bucket](../docs/bucket.md) | A backup holds all that was acknowledged before it began | Backups to SeaweedFS through the faults, and a restore on three new nodes |

## The runs

The whole record was made on `d3b0bae6`, and again on `43d02ea7`, which has the fixes. A few small repairs landed after that. One more run of a development build between the two broke no rule.

| | `d3b0bae6` | `43d02ea7` |
|---|---|---|
| **The new load:** runs | 8 | 3 |
| Faults, counted for each node | 170 | 102 |
| Calls, and those over HTTP/2 | 76,908, 25,625 | 25,360, 8,522 |
| Whole memories checked | 20,873 | 5,816 |
| Starts from a prepared image, and revisions | 70,527, 163 | 21,508, 69 |
| Jobs accepted, and their attempts | 8,257, 12,776 | 2,818, 4,625 |
| Jobs that ran again after a success, as a fault allows | 62 | 35 |
| Sockets and event streams | 2,717 | 1,328 |
| Messages from clients | 17,828 | 5,611 |
| Publishes, and their deliveries | 14,800, 68,365 | 4,803, 17,321 |
| Keys that expired, and reads of them | 1,985, 12,073 | 591, 3,175 |
| Batches with conditions | 12,756 | 3,891 |
| Owners of a reused name | 18 | 32 |
| Backups in the bucket, and jobs restored from those | 30, 1,895 | 28, 1,540 |
| **The earlier load:** runs | 4 | 1 |
| Faults | 75 | 30 |
| Calls | 28,384 | 9,864 |
| Streams and large bodies | 3,509 | 931 |
| Changes | 2,470 | 814 |
| Ticks that ran | 1,635 | 469 |
| **Rules broken** | See below | None |

| Faults, up to two at once | |
|---|---|
| Killed | A node, a cell host, all nodes; a clean stop; a power cut of one node or all, which drops what was not synced |
| Paused | For 0.3 to 8 s, also together with the clock |
| Cut off | From all or some peers, one way or both; one link |
| Sick | A tenth of the packets lost, a fifth of the CPU, syncs of 200 ms, a disk that stalls |
| Disks | Emptied, or put back in time; most of them destroyed, and then a recovery; a restore |
| Members | Added, drained and removed, with splits of shards |

Only the first record had paused cell hosts, narrow links, reset connections and a crash of all nodes that keeps their memory.

## What was found

No run lost anything. Both wrong answers were found by reading.

| Find | How | State |
|---|---|---|
| One generation ran from [different images on different nodes](prepared-revisions.md#one-name-had-two-images), with other top-level times and random numbers | Reading. The record then showed it in 2 of 163 revisions. | Fixed in `ec86ad19` |
| An owner's retry started a dead job while its last attempt could still write, or its callee still act | Reading. No record showed it, as it needs a broken link and a retry within 2 s. | Fixed in `84597fbe` |
| [Jobs that compute have their service's callers refused](bugs/jobs-take-their-callers-cpu.md) | A backlog after faults made calls and attempts time out, which led to an experiment | Open |

The first runs had other findings too:

- **Twelve late answers,** in the one run of the earlier load on five nodes. Those that were looked at came 0.14 to 0.24 s late. The likely cause is that the machine gave those nodes no core, but that was not traced.
- **Four answers up to 3 s late** came just as a narrow link was set up, which briefly put clients' packets into its queue too. With that mended, a run with eight narrow links had none.
- **Five jobs ran again after their guests had reported a success,** up to 15 s after the last fault. The two that were traced fit a `timeout` that ran out on a starved node, just after that report. The judge now counts such repeats apart while calls time out too.
- The new load and judge had three mistakes of their own: a rollback with nothing to go back to, the end of an event stream over HTTP/1, and a client's own timeout.

## Not covered

- Wrong wall clocks, damaged or full disks, and zones that are far apart. Only the simulator and the tests have those.
- A switch between releases, the count of a dormant node's threads and sockets, and replays of seeds. Other checks of the release have those.
- Quotas on sockets and deliveries, slow readers, WebSockets in Python or at custom domains, and jobs that come of schedules.
- The raw memory of JavaScript and Python guests, which cannot read it. Kept images were not pushed out for want of memory.
- A bucket that fails, `tenant restore`, certificates, the balancer, and WASI 0.3.
- Of HTTP/2, anything but ordinary calls, streams and cancels: no malformed frames, trailers or `100 Continue`.
