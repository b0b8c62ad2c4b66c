# The path of a commit

## The problem

At the target a group commits 150 entries a second, so nothing gathers, and each entry pays for its whole path. That path changed threads
seven times in a row, and all five replicas woke a thread to apply it. A call with a key woke threads 45 to 51 times.

## The steps

Five nodes on three cores of a crowded machine, 75 calls a second for each node, each with a new key and an echo guest. Figures are for one call,
summed over the nodes, with their idle work. Each row turns off one step of the finished path. CPU time varied by 20% between runs, so trust the counts.

| | Wakeups | Of which |
|---|---|---|
| Before | 51, 45 | |
| All steps | 39, 35 | |
| Answers to appends on the control lane, as before | 37 | `heartbeats` 6.4, against 1.2. As many move to `links`. |
| Small applies and reads on the store's threads | 42 | `store-apply` 2.4, against 0.2 |
| Each send by its lane's task | 41 | `links` 11.9, against 8.8 |
| No zeros ahead in the journal | 41 | `store-write` 22.6, against 19.7 |

**An answer travels on its append's connection.** We expected to save TCP's bare acknowledgments, and saved almost none (19.9 segments against 20.5): among
five nodes every pair already has appends both ways. What it buys is that the thread of the heartbeats no longer works for each commit.

**Small applies and reads happen in the core's turn** (`store/at_once.rs`). Applying changes rows as it goes, and cannot stop at a cold page.
So it runs on a draft, which is adopted whole or dropped. It reads with `RWF_NOWAIT` and only tries the store's lock. Whatever fails goes to the threads as before.
Giving up at every row that is not in a memtable would have been simpler, but a quiet service's usage row never is.

**Followers apply in batches**, of 64 entries or once a tick. An append says up to which entry somebody waits for them.

**Whoever queues a little on the log lane sends it** (`links/writer.rs`), by polling the lane's own future.

**The journal writes zeros ahead.** A reserved block's first write must also sync the file system's record of it. In a loop of 4 KiB synced writes on ext4:

| | Waits for the disk | CPU, µs, in two runs |
|---|---|---|
| To reserved blocks, as before | 3.0 | 181, 175 |
| With 256 KiB of zeros on every 64th (chosen) | 2.6 | 138, 103 |
| `O_DIRECT` to reserved blocks | 3.0 | 139, 138 |
| Both | 2.6 | 148, 110 |

Batching at the followers showed no gain of its own at this rate, once small applies needed no thread: 40 wakeups without it. Under load it was not measured alone.
Sending at once on every lane gave no result that the noise let us read.

**The store's threads are woken after the core's turn.** That system call was 3% of the time in turns, and the woken thread could take the CPU from the one that held the core.
At 6,000 calls a second on four full cores, 3, 175 and 38 of 54,000 calls failed, against 81, 490 and 1,036. CPU did not change. That build had [two more changes](keyed-speed.md#what-limits-the-rate), so this is not its gain alone.

**The edge hashes a request of 4 KiB or more,** and the digest travels with it. The holder's core used to, for up to 16 MiB, while all the node's other calls waited. We did not time that.
A guest's call with a key passes no edge, and is still hashed in the core.

## Against the release

The same five nodes, in three alternating runs each. `5e69d28e` also has one commit for such a call in place of two, and a quicker front, so this is not the path's gain alone.
With two commits still, one pair of runs gave 5,597 µs and 49 wakeups before these steps, and 4,170 µs and 38 after.

| | The release | `5e69d28e` |
|---|---|---|
| At 75 a second for each node: CPU for a call, µs | 5,328, 5,428, 5,472 | 3,509, 3,561, 3,515 |
| Of that on the threads of commits and heartbeats | 3,845, 3,836, 3,895 | 2,126, 2,161, 2,102 |
| Wakeups | 49, 47, 47 | 24, 25, 25 |
| Segments sent | 19.1, 20.0, 19.3 | 12.1, 12.6, 13.0 |
| Median, ms | 17, 20, 33 | 4.8, 5.0, 5.8 |
| At 300 a second for each node, which fills the cores: success | 96.6%, 99.4%, 100% | 100% |
| CPU for a call, µs | 1,612, 1,616, 1,654 | 1,520, 1,487, 1,520 |
| Segments sent | 4.6, 5.7, 5.7 | 5.9, 7.2, 7.3 |
| Median, ms | 201, 136, 109 | 56, 51, 31 |

We aimed at a third of the CPU and half the segments, and missed both. On full cores either build gathers until it fits, so those rows compare waiting more than cost.

## The roofline

A lone commit among five replicas needs one round trip and one sync of time. It needs four packets, three syncs and five applies of work.

| By arithmetic, on this machine | CPU, µs | Wakeups |
|---|---|---|
| Three syncs | 360 | 8 |
| Four packets, at about 40 µs to send and receive | 160 | 4 |
| Five applies | 30 | 0 |
| Together | 550 | 12 |
| Measured on `links`, `store-write` and `store-apply`, with the request to the leader and its answer | 1,950 to 2,000 | 16 to 17 |

Wakeups are near the limit, and three of the rest hand a sync to its thread. CPU is not: each of those wakeups takes a turn of the core with cold caches, and the profile is flat.
Only gathering gets below the roofline, and at this rate that means waiting.
