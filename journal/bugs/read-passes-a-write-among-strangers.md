# After a hidden pause that no peer could show, a read missed a write that showed later

**Found by** the random seed 50090846 of 0.5.0, as `NotLinearizable`. It was not tried on real processes.

**How it showed.** A leader was paused with its clock for 2 s. A guest on a follower sent it a write, and then both followers restarted. The leader thawed 0.3 s after that call's deadline, and took the write.
A read 0.1 s later did not see it. The write committed 9 s after that, under another term, and all later reads saw it.

**Cause.** It was the nodes', not the check's. A read goes behind each write in the log whose fence has passed, by the leader's clock. The envelopes that had waited showed the pause only up to the
restarts, so that clock stayed 0.56 s behind. The restarted followers were [strangers](../second-clock.md), which check no clock. But they answered the read's round of heartbeats, and that was all that a read waited for.
The list of leases in the notes on the second clock said that a read rests on no clock. That had been untrue since reads first waited for late writes.

**Fix.** A read also waits until the clock is checked up to the start of its round. Strangers check it only once every lease has ended, and so has every fence. Waiting reads then go behind the log, as they do after a leap.

| Option | Verdict |
|---|---|
| Put a read behind the log while the clock is unchecked | Not enough. With five replicas, the write can still be on its way from a third node, and be taken after the read. |
| Check the clock before a write is taken | Every write would wait for a round trip before its commit. |
| Put every read behind every open write | Reads of a busy shard would each cost a commit. |
| The read waits for the check | Chosen. The answers to its round are that check, so it usually costs nothing. |

**Cost.** If all of a leader's peers restart, its reads wait for up to 2 s, as its own calls already did. If a round is answered only from the leader's own zone, the read waits for one answer from another.

**Wrong guess.** The seed has ten old disks and three orders to overrule, so we first suspected a lost entry. The log was whole.

**Tests.** The scene `late_writes_of_former_peers` of `hidden-pause`, and the planted `UncheckedRead`, which is the old behaviour.
