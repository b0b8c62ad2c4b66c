# Bytes on the way to a shard

## The problem

A lane, a log and the thread that applies it are first come, first served, and were bounded only by count. Beside 300 callers with keyed answers of 1 MB,
another tenant lost a third of its calls with keys. Large reads and large replays each had a queue of their own, and neither bounded the sum over tenants.
Five simulator tests were expected failures.

## Windows

A small RPC waits for the bytes ahead of it, so the only cure is to have few there. RPCs of over 8 KiB wait in fair queues for a window of 512 KiB. Smaller ones pay one comparison.

| Step | Its test in the simulator | Before | With it |
|---|---|---|---|
| One window for each leader, in place of both queues | Ten tenants' large reads on a link of 6 MiB/s | Calls failed | None fails |
| One for all of a node's leaders, from proposal to application | 200 modest keys beside twice as many outcomes as the links carry | Calls failed | 1 failed |
| A node's commands share one window for all leaders | The same | 1 failed | 1 failed |
| A tenant whose outcomes wait 2 s may make no more | The same, on a later build | 1 failed | None fails, perhaps by chance |

That test had little margin, until [small commits could pass](#passing-large-entries). [Real processes](one-fair-queue.md#the-bystander) show the gain too.

- **The sender's window alone is too wide.** Every node has one, so a leader would have as many entries in its log as there are nodes.
- **The leader's alone comes too late.** The requests have filled the lane by then.
- **We guessed that the last failure came from a node's asks to two leaders at once.** Sharing one window did not remove it. It stays, as it halves the bytes that a node can have on its own wire.
  A command counts there for only a second, so that a silent leader holds up no other.
- **An RPC that is given up keeps its room** until its leader answers or says that it lacks it. Otherwise reads with short deadlines would fill the link all the same.
- **The refusal keeps outcomes from being lost.** An [earlier attempt](not-taken/one-queue.md) had windows without it, and 2 to 5% of the heavy tenant's outcomes ended as `lease_lost`.

The price is that large entries no longer overlap: a node commits about one window in the time of one commit. With syncs of 250 ms that is 2 to 4 MB/s. A window that
adapts would suit such disks, and would be one more controller. We did not build it.

## Passing large entries

An outcome takes 120 ms on that test's links. A leader's wire could hold four: both copies of an entry, the second copy of the last one, and an outcome for another leader. A small commit
crosses such a wire four times. Two changes shorten that. An applied entry *rests* in the window while other tenants use the node's logs, so the next finds the wire empty. And a commit's last two messages take the control lane.

| Rest, in commits | Control lane | Seeds | Calls that failed | Slowest call in ms: mean of the seeds, worst | Large outcomes recorded |
|---|---|---|---|---|---|
| None | No | 40 | 7 | 889, 1,010 | 16 |
| 1 | No | 40 | Not counted | 789, 1,004 | 15 |
| 3 | No | 40 | Not counted | 764, 978 | 12 |
| 1 | Yes | 40 | 1 | 604, 990 | 24 |
| 3 | Yes | 100 | 0 | 616, 979 | 15 |
| **3, once outcomes count as use of the log** | **Yes** | 100 | 0 | 482, 649 | 14 |

We first took the rest for nearly useless. A trace showed that it stopped after a second: only claims counted as use of the log, and the heavy tenant's were being refused. So the rows between understate it.

Requests cannot take the control lane, as only the others drop duplicates. Entries in pieces would remove the remaining 120 ms, and were not built.
The price of the rest is that large entries get a quarter of a shared node's commit time.

## Followers

A quorum commits without its slowest follower, so the leader's window does not bound that one's lane. Raft allowed 64 appends there, or 32 MiB. A fixed smaller bound would cap
what a distant follower can take. So one that lacks over 1 MiB gets about what it has taken in the last 0.8 s.

At first that was counted once a tick, and a follower that had hung then caught up more slowly than its test allows. It now grows with each answer.

## Rebuilds

While a follower that is heard pulls a snapshot, large entries may add one usual log and 3/8 of the bytes that it was sent in that pass. So each pass is shorter than the last.
With a half, the rebuild of 3 MiB had moved 7.6 MiB after 15 s and had not ended. So a slow rebuild now slows its shard's large writes, which we had rejected before.
Small entries never wait for it.

At first an outcome that waited for a rebuild missed the renewals of its fence, and 3 of 200 seeds of `outrun-snapshot` lost one.
