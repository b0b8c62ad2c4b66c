# Making calls with a key fast

A call with a key is two commits, and each of five replicas applies both. 50,000 calls a second are therefore 100,000
entries a second on every node. The release reached 5,829 calls a second on six cores, with a median of 33 ms under mixed
traffic.

Unless stated, the figures are single runs of `torpor-bench scenario keyed --nodes 5 --services 20000`, with nodes and
senders on eight cores, and the disk shared with builds. They show a direction, and no more.

## The store

A B-tree wrote a page for each row. [store.md](store.md) tells how a journal and sorted runs replaced it. After that
alone, a key added 5.2 and 5.6 ms to a call in two runs, while one commit took 1.7 and 1.9 ms.

## Three commits' time for two

A node had one write in flight, holding both new entries and entries to apply. So an entry waited for the write ahead of
it, for its own, for the next, and then for the write that applied it, which also synced somebody else's entries.

Applying needs no disk, so it now has a track and a thread of its own. The two tracks may finish in either order, which
takes three rules: an entry is applied only once its append has returned, a snapshot is installed only while nothing of
its group is being applied, and a count of wanted code is believed only from the write that took effect last.

Raft also told every follower of every commit in a message of its own, which each answered. Only the leader answers for
the ledger, so for its entries that news now waits for the next append or heartbeat. Route changes are still announced
at once, because their acknowledgment waits for the followers.

| | Added by a key | p50 at 5,000/s | p50 at 10,000/s | Good at 15,000/s |
|---|---|---|---|---|
| One track | 5.2, 5.6 ms | 18, 21 ms | 28, 52 ms | 98.9% |
| Two tracks, quiet commits, and mimalloc | 3.8 ms | 11 ms | 21 ms | 99.9% |

The allocator changed in the same step, so the three gains cannot be told apart.

## Overload

The leader refused claims once its commits took 20 ms with 256 calls waiting, but only those of tenants that held the
average or more. We took that for a bound, and it is none: among equal tenants some are always below the average, and
each claim of theirs raises it. The line is now half of the average.

The leader also cannot see the queues on the way to it, and a refusal from there has already cost a message each way. So
each holder applies the same rule to its own claims. It counts only slow *answers*: a ledger that is silent is electing
or moving, and refusing then would fail calls that a short wait saves.

With a rule that really binds, 20 ms was too short. At 10,000 calls a second, with over a quarter of the CPU idle, stalls of the
shared disk got 1.4% of the calls refused. It is now 50 ms. The table below was measured with 20.

A call with a key used to wait its whole 100 ms for a cell, between its two commits. Its claim now counts toward that.

| `torpor-bench scenario overload`, three nodes on six cores | Refusals' p99, 1 ms guest | Server's own queue p99, trivial guest |
|---|---|---|
| The release | 317 ms | |
| New store and two tracks | 183 ms | 387 ms |
| With the three changes above | 132 ms | 244 ms |

## Fewer proposals

Five nodes used 16 cores for 12,500 calls a second, and only 24 for 50,000. So most of the cost is for each batch, and a busy leader made a
batch of nearly every entry. With eight entries under way it now proposes about four times in the time of a commit. A lane also gives the
core one turn for all the envelopes that it has read.

| Full size, idle machine, one run each | CPU for a call at 12,500/s | p50 at 25,000/s | p50 at 37,500/s | Good at 50,000/s |
|---|---|---|---|---|
| 0.2.0 | 1,401 µs | 19 ms | 43 ms | 91.9% |
| With both, and [direct modules](direct-modules.md) | 1,211 µs | 15 ms | 29 ms | 98.8% |

That is far less than we expected, and 0.2.0 reached 97.8% on another day. On eight cores, two alternating pairs of runs with only these two changes
showed no clear difference. The profile there is flat: of the busy time, links take 19%, call threads 17%, applying 14%, writing 13%, hosts 12% and
the control lane 9%.

## Followers in reserve

On 20 two-core machines at 15,000 calls a second, the tenth of the calls that had keys took a third of all CPU. Without them a node
used 90% of a core and wakes had a p99 of 13 ms. With them it was 135% and 41 ms. Counting segments by connection showed why: 53% of
those between nodes were appends and their answers. At 150 entries a second for each group nothing gathers, so each entry cost all four followers a packet each way and two syncs.

| Option | Verdict |
|---|---|
| Wait some milliseconds for more entries | Not built. At this rate it doubles a commit's time to halve the packets. |
| Answer on the connection that brought the append, which saves TCP's bare acknowledgments | Not built. Answers would wait behind new claims, just when a ledger is overloaded. |
| Send at once only to the two followers that make a quorum, and to the others with the next tick (chosen) | Below |

A commit that is 8 ms late goes to all, and whoever held it up becomes a reserve. So a frozen follower costs one commit 8 ms, and slow machines drift to the
back. The time was [at first](#a-wait-that-grows) fixed, because an average would learn to put up with a slow follower. Route changes go to all at once, as before.

| Three alternating runs each | Before (`e17e9ca`) | After |
|---|---|---|
| 20 machines: CPU of a node, % of a core | 138, 142, 145 | 133, 132, 134 |
| Wake p99, ms | 68, 77, 81 | 41, 57, 49 |
| Keyed p99, ms | 91, 110, 130 | 69, 79, 72 |
| Refused, of 303,000 | 346, 349, 984 | 161, 310, 251 |
| One idle machine, `scenario keyed --nodes 5`: CPU for 5,000 calls at 1,000 a second, s | 22.1, 22.2, 22.6 | 19.8, 18.4, 18.5 |
| What a key adds there, ms | 6.5, 6.5, 6.2 | 7.4, 6.2, 6.7 |
| Success at 37,500 a second | Not reached, 99.97%, 99.5% | 99.3%, 100%, 99.8% |

These 20 machines were other and slower ones than the first. We had calculated 17% fewer segments there, and got 10%. Their commits take about
7 ms, so we think that many reach the reserves anyway. At high rates nothing is gained, since proposals already gather.

It has two prices. A commit waits for the slower of two followers, and not for the second of four. And a reserve that is behind cannot win an
election, so each one that stands before a follower that can costs a tick. We measured that in the simulator, by cutting a leader's power with half of the
calls keyed. The reserves were chosen by freezing followers just before. Milliseconds until a new leader, as the median and the worst of 40 seeds:

| Replicas | The reserves | Also killed | Without reserves | With |
|---|---|---|---|---|
| 5 | As they start | | 650, 710 | 655, 710 |
| 5 | After random freezes | | 650, 705 | 645, 795 |
| 5 | Those that stand first | | 645, 710 | 830, 910 |
| 5 | Those that stand first | One that is up to date | 643, 715 | 915, 1,020 |
| 9 | After random freezes | | 638, 700 | 645, 1,050 |
| 9 | Those that stand first | Three that are up to date | 643, 705 | 650, 1,400 |

The slowest keyed call took 792 ms in the first row and 1,435 in the last, against 776 and 955. All fit within a lease, and no call without a key noticed.
With nine replicas the medians suggest that the freezes often did not give the order that we wanted, so trust the worst.

## One commit, on 32 cores

`torpor-bench scenario keyed --nodes 5`, on a 32-core AMD EPYC machine that ran nothing else, built without LTO. Three alternating runs each.

| Offered a second | The release: good, % | p50, ms | CPU, µs | `0c6c7110`: good, % | p50, ms | CPU, µs |
|---|---|---|---|---|---|---|
| 12,500 | 100 | 12 to 14 | 1,332 to 1,363 | 100 | 7.0 to 7.2 | 991 to 1,002 |
| 25,000 | 99.97 to 100 | 37 to 42 | 854 to 857 | 100 | 11 to 13 | 717 to 744 |
| 37,500 | 80 to 83 | 106 to 110 | 579 to 580 | 100 | 21 to 25 | 547 to 554 |
| 50,000 | | | | 88 to 96 | 52 to 63 | 448 to 450 |

The aim was 100,000. At 50,000 the nodes used 22 cores: 6.8 on call threads, 5.4 in cell hosts, 3.5 to apply, 3.1 on links, and 2.5 for checkpoints and merges.
So the call threads and hosts alone would need 24 cores for 100,000. Each node's apply thread was up to 73% busy, and would be the next limit near 65,000.

We also let a leader gather from two entries on in place of eight, with one or two proposals for each commit in place of four. At 1,200 calls a second on four crowded cores,
each setting gave 17 to 18 segments and 1,900 to 2,200 µs for a call in three runs, so nothing was changed. It was not tried on a quiet machine.

## Ten million keys

`cargo run --release -p torpor-store --example ledger FOLDER` claims and records keys in one replica's store. One run on a busy machine, where equal runs differ by a third:

| Keys stored | Append, µs | Apply | Checkpoints and merges |
|---|---|---|---|
| Up to 160,000 | 1.6 | 11.3 | 5.7 |
| 640,000 to 1.3 million | 1.4 | 13.1 | 9.9 |
| 5 to 10 million | 2.3 | 19.9 | 11.7 |

They took 2.1 GB. Five replicas would add about 75 µs to a call of 450, which by arithmetic takes a seventh off the capacity. The aim was under a tenth. No whole cluster was measured at that size.

We suspected the ordered maps of recent changes, which had 10% of that profile. `7f6cded5` finds changes by hash and sorts them only for a scan. Applying a key took 10.0 and 12.9 µs
with it, against 7.8 and 13.6 without, so we removed it. The rest of the profile is flat.

## What limits the rate

On those 32 cores, `d8ba4220` took 50,000 calls a second and refused 7% of 62,500. The machine was then a fifth idle, and the last 12,500 calls that succeeded had cost only 150 µs each.
So the limit was a queue, and not the CPU. The median doubled with each step, while the threads that write the journal did next to nothing and those that apply were busy 70% of the time.

| Tried | Result |
|---|---|
| Lazy followers are called on after 50 ms in place of 8, as every commit is late under load | Nothing. At 37,500 a second 518 µs and a median of 11 ms, against 521 and 13. One run each. |
| That, and each follower has one append under way at a time | 810 µs against 891 at 12,500 a second, and no gain above that. One run. Neither was committed. |
| A memtable keeps small values in shared chunks, and the store drops a follower's results (`c08f35f7`) | Applying took 50, 55 and 55 µs for a call on five nodes, against 51, 48 and 49. Removed. |
| **A long apply runs in slices of 32 entries** (`store/slices.rs`) | An append needs the store's lock twice, and waited out a whole batch each time. Batches grew while it waited. |
| A segment's filter stays in memory longer than its index (`0a0cee6b`). We had guessed that both overfill their cache near ten million keys. | With the cache cut to 512 KiB and 320,000 keys, applying a key took 13.6 and 14.8 µs, against 14.5 and 13.6. Removed. |

We timed the slices in one store, on busy cores: small commits beside applies of 2,000 entries. In four pairs of runs their p90 was 8 to 13 ms, against 16 to 41. Checkpoints and merges took about a quarter more CPU there,
probably as each slice leaves its own version of a row. **The gain for a whole cluster is not measured.** This section's other figures are from before the slices.

| Three runs, two of them with the first two variants | Reached with 99.9% success | Success at the next step |
|---|---|---|
| 200 services alike | 37,500, 50,000, 50,000 | 99.7%, 93.8%, 92.8% |
| Half for one service | 50,000, 50,000 | 95.6%, 96.2% |
| The same, with ten million keys stored | 37,500 | 88.6% |

**The aim of 100,000 is missed,** and one busy service makes no difference. With `--keys 10000000`, the best second at 62,500 had 58,439 good calls with 920,000 keys, and 43,114 with ten million.
**That is 26% less, where the aim is under 10%.** It is one run, and its worst phase: at 7.5 million keys the loss was 3%, and at 5 million 20%. The load stores 100,000 keys in two seconds, so there is no figure for so few.
The nodes' CPU did not rise, so the same queue is the limit. We think that the swings follow the merges, since applying seeks each new key in every run.

## At 75 calls a second for each node

`torpor-bench tenancy --nodes 5 --rates 375 --only plain,set,keyed-increment,keyed,replay`, on four cores of a busy machine, without LTO. Three alternating runs, with idle work included:

| For each call | The release: CPU, µs | Segments | p50, ms | `0a0cee6b`: CPU, µs | Segments | p50, ms | CPU, and the aim |
|---|---|---|---|---|---|---|---|
| A key and no effect | 4,916 to 5,458 | 38 | 9.5 to 10.7 | 3,404 to 3,822 | 26 | 5.1 to 6.2 | -33%, -67% |
| A key and a write | 6,453 to 7,876 | 72 | 18 to 23 | 4,933 to 5,084 | 49 | 8.7 to 14 | -29%, -67% |
| A write | 4,578 to 5,244 | 49 | 6.6 to 11.7 | 3,404 to 3,591 | 24 | 4.9 to 6.8 | -31%, -50% |
| A replay | 3,120 to 3,342 | 25 | 3.8 to 5.7 | 1,271 to 1,396 | 12 | 1.3 to 1.4 | -59%, -80% |
| None of those | 1,396 to 1,493 | 8.4 | 1.5 to 1.7 | 1,449 to 1,893 | 12 | 2.0 | |

In the first row, about an eighth of the calls took a second commit, as their service's last run on that node had written.

**All four aims are missed.** A replay costs no more than a plain call, and both wait for a [second clock](second-clock.md), which the release did not. A plain call alone takes nine tenths of what the aim allows a call with a key.
The rest is one commit: six messages and three syncs, which wake threads 19 times. Each wakeup costs 80 to 150 µs here, and but for the allocator no function of ours has 1% of that profile.
Only waiting for more entries would share them.

## Cheaper applies

Three changes went into the store, each on top of the last. We ran its `ledger` example of all four builds at the same time, on four cores of a very busy machine without LTO, three times.
Figures are µs of CPU for a key, with 640,000 to 1.3 million stored. They are over twice those [above](#ten-million-keys), so compare them only with each other.

| Build | Apply | Its own gain | Checkpoints and merges |
|---|---|---|---|
| Before (`90dac662`) | 35.6, 33.8, 36.2 | | 19.7, 19.3, 20.3 |
| Rows are encoded with no `memcpy` for each single byte (`d81b3213`) | 35.1, 32.5, 35.0 | 1% to 4% | 20.0, 19.5, 20.0 |
| A run holds on to the filters that lookups ask (`6ebbe26c`) | 33.2, 30.7, 33.2 | 5% to 6% | 20.1, 19.5, 20.1 |
| Entries are applied to a draft, and memtables find keys by hash and keep their bytes in chunks (`095b74f3`) | 26.1, 23.5, 25.6 | 21% to 23% | 12.8, 11.9, 12.9 |

The last also spares appends their wait for the store's lock, which this example's one thread cannot show. Its hashes and its chunks had each been tried alone, and had shown nothing in noisier runs.
A key still gets dearer as the ledger grows: the first 160,000 took 19.2 to 20.1 µs to apply.

## Several threads that apply

We took the one thread that applies for the limit of the rate, as it was 70% busy. `92d37085` shares a long apply among up to three threads, each with its own groups.
We ran `scenario keyed --nodes 5` on 32 quiet cores with `f8f066bc`, and after each run again with that build held to one thread:

| Offered a second | Three threads: good, % | p50, ms | One thread: good, % | p50, ms |
|---|---|---|---|---|
| 25,000 | 100 | 11.4, 12.4, 12.2 | 100 | 9.8, 9.3, 10.4 |
| 37,500 | 100, 99.98, 99.97 | 26, 25, 37 | 100, 99.81, 100 | 18, 19, 20 |
| 50,000 | 99.63, 99.99, 99.27 | 65, 49, 71 | 99.96, not reached, 99.90 | 40, 44 |
| 62,500, in the runs that got there | 80 | 74 | 79, 76 | 58, 78 |

**The guess was wrong.** Three threads give no more capacity, take the same CPU, and have the worse median in every pair. We did not trace why. So one thread applies again.

## A wait that grows

On small machines a commit takes about the 8 ms after which it goes to the lazy followers too. With `ae1ea3a7`, each late commit adds 1 ms to that wait, up to 24, and nine timely ones take 1 ms off.
We made commits slow by giving five nodes four cores of a quiet machine, and switched the growth off in the same build. Three alternating runs of `tenancy --only keyed`:

| Calls a second | Always 8 ms: segments | CPU, µs | Growing: segments | CPU, µs |
|---|---|---|---|---|
| 2,000 | 15.5, 16.2, 14.8 | 1,333, 1,425, 1,403 | 16.5, 16.1, 15.0 | 1,375, 1,415, 1,395 |
| 4,000 | 8.8, 9.5, 8.2 | 713, 731, 730 | 9.3, 9.5, 7.5 | 692, 734, 695 |

**That shows no gain.** But full cores gather entries anyway. The case that it is meant for, lone commits that are slow, was not measured. Its price is that a follower that freezes can hold a commit for 24 ms.

## What is left

[Earlier figures](earlier-figures.md#keys-and-writes-before-060) has the figures of `f8f066bc`, with all of the above.

- **The rate.** The nodes use 22 of the 32 cores at 50,000 calls a second, and no more at 62,500, where a fifth of the calls fail. The load tool shares the machine. The limit is not the thread that applies, and we have not found it.
- **Many keys.** In one run at 62,500 a second, the best second had 51,237 good calls with 885,000 keys stored, and 48,799 with ten million. That is 5% less. But the 39 phases ranged from 38,000 to 55,000,
  and eight in a row near the middle had 43,000 to 45,000. So the end point is as much luck as the 26% before.
- **A call that writes** stores its record and a row in the index of expiry times, twice. The stored format fixes that. With a key it still has [three commits](claiming.md#a-first-write-that-carries-the-claim).
- **A call with no operation,** to a service with stores, takes 10% to 12% more CPU than in the release, and two or three more segments. It asks for its [second clock](key-value.md#shared-rounds-and-the-second-clock) when it ends.
