# The core's lock on 16 cores

## The problem

A node on 16 cores answered about 140,000 calls a second to `examples/hello`, with a third of its cores idle. Its eight call threads were 80% busy, and its hosts 55%.
Ten call threads answered no more, and a [trained build](trained-build.md) with a quarter less CPU answered only an eighth more.

A turn took 5 µs for each call with two call threads, by a profile with call stacks. The cap implies 7 µs with eight. Copies and removals from tables were the largest parts.
A call is in two turns, which most often run on different processors, so nearly every line that it touches was last written by another.

## Options

`torpor-bench versus examples/hello/hello.wasm --cores 16 --clients 32`, on an idle 32-core AMD EPYC virtual machine. Thousands of calls a second, in three alternating runs.

| Option | Before | After |
|---|---|---|
| Each busy thread pinned to a core, from outside | 142, 136, 147 | 158, 140, 152 |
| Tables box their values, and the core does not read a call's headers | 134, 143, 144 | 137, 144, 140 |

Pinning gave 106, 91 and 101 on 8 cores against 100, 89 and 104, and 30, 31 and 34 on 2 cores against 33, 26 and 28. That is too little for a node to take the risk that its cores
are not its own, so nothing is pinned.

## One thread keeps a busy core

A thread of its own for all turns [was tried before](call-path.md#why-a-call-costs-more-on-many-cores), and costs a sparse call two more wakeups. So in `03555b71` the thread that keeps the core's time took over only
when a call thread had had three turns in a row. It then took all turns until no news had come for 100 µs. A node with fewer than six call threads never did this.

`de97aae0` with and without it, in three alternating runs of 1 s. The machine's host was busy: on 2 cores, where both builds behave alike, they differed by up to 14%.

| Cores | Without, thousands a second | With | Without, µs a call | With |
|---|---|---|---|---|
| 8 | 75, 78, 100 | 84, 94, 96 | 81, 80, 61 | 72, 68, 66 |
| 16 | 101, 97, 124 | 128, 141, 139 | 97, 100, 81 | 78, 76, 77 |

That is 12% to 45% more on 16 cores, and least in the quietest run. We kept it, and that was wrong.

### On a quiet host it loses

Wakes at 70% of the capacity then had a p99 of 28 ms, where `d21bcdd2` had 6.4. We ran both builds in turn on a quiet host, and then `dae2c48c` with and without the keeper on another. No build had LTO.

| | `d21bcdd2` | `dae2c48c` | Without the keeper | With |
|---|---|---|---|---|
| 16 cores, thousands a second | 125, 121, 126 | 110, 112, 114 | 111, 123, 115 | 118, 113, 104 |
| 8 cores | | | 83, 88, 79 | 77, 86, 69 |
| Two nodes of 8 cores at once | | | 171, 144, 149 | 138, 139, 134 |
| Wake p99 at 70%, ms | 5.7, 6.4, 4.8 | 16.4, 5.9, 6.8 | 16.5, 11.7, 4.1 | 20.3, 22.7, 12.3 |
| At 35% | 3.4, 9.5, 3.2 | 5.6, 4.3, 3.7 | 2.3, 2.2, 2.4 | 3.1, 3.4, 3.4 |

The last two columns had ten senders in place of four. Of those runs, only the third without the keeper and the second with it had a quiet host.

The keeper encoded the orders and woke other threads while it held the core. A call thread does both after its turn, beside the next one. So the keeper lengthened the serial part,
and gained only while the host took cores away in mid-turn. **We removed it.**

## Pinning, again

In those six runs we pinned each of the 16 busy threads to a core, between two measurements of one node. It then answered 0.76, 1.00 and 1.00 times as much without the keeper,
and 0.86, 0.91 and 0.99 with it. The runs under 0.9 had a busy host. So pinning does not pay, even on cores that are the node's own.

## Splitting the core

Two nodes on eight cores each share nothing, so they bound what a core in two halves could give. They answer 1.54, 1.18 and 1.30 times as much as one node on those 16 cores.
A real split gives less: leases, cells, tenants' shares and usage belong to the whole node, and each call touches them all.

**It would pay on 16 cores and more, by about a third at most.** [A pipeline](#a-keeper-that-only-takes-turns) later gave that without a split. Nodes of up to 8 cores would gain nothing, and a larger machine can run a node for each 8.

More callers do not raise the cap: 2,048 got what 512 got. In one profile of the keeper, a quarter of the samples were in the allocator, which we put down to blocks that other threads had freed.
Look-ups in tables had 13%, and the clock 8%.

## Measuring the lock itself

All of the above had inferred the lock's load. We now timed each turn, in a build without LTO that took its numbers of threads from the environment. Each cell has three runs of 1 s on a quiet host.

| Cores | Call threads, hosts | Thousands of calls a second | The lock is held, % | µs of turns for a call |
|---|---|---|---|---|
| 8 | 4, 4 (before) | 95, 83, 83 | 42, 51, 50 | 4.5, 5.9, 6.0 |
| | 5, 3 | 108, 105, 112 | 62, 60, 64 | 5.3, 5.9, 5.9 |
| | **5, 4** | 115, 97, 115 | 65, 59, 64 | 5.7, 5.8, 5.5 |
| 16 | 8, 8 (before) | 132, 131, 127 | 83, 84, 85 | 6.3, 6.4, 6.6 |
| | 10, 6 | 139, 142, 136 | 91, 92, 90 | 6.5, 6.5, 6.6 |
| | **10, 8** | 145, 134, 131 | 85, 90, 89 | 6.0, 6.6, 6.9 |

**On 8 cores we had blamed the lock wrongly.** The call threads were full, as the front has three fifths of a short call. Five eighths of the cores now get one, which gives a fifth to two fifths more.
On 16 cores the lock is the limit. A turn there has over 100 events, so its cost is for each call and no longer for each turn. Taking one turn in a row, or 50, changed nothing.

## A keeper that only takes turns

| Option | Verdict |
|---|---|
| A core for each call thread, or one for the entry and one for the holder | Not built. Every stage takes `Io`, and tenants' shares, cells and leases would each need a second, coarser rule. |
| A pipeline: one thread takes all turns, and the call threads do what a turn defers | Chosen. The core is unchanged, and so is the simulator. |

It differs from the first keeper in what that got wrong. The orders are encoded, and other threads woken, by the next call thread that brings news.

`e0496303` gained nothing: 118 to 132 thousand against 119 to 130. A profile showed that its keeper ran for only a fifth of the time. It came after one thread's three turns in a row, which is rare among ten,
and left after 100 µs without news, which is the usual gap between two threads' batches. It now comes after any turn of 128 events, and stays while turns take a third of its time.

| 16 cores, on a busy host | Thousands of calls a second | µs of turns for a call | Events in a turn |
|---|---|---|---|
| Ten call threads take turns | 101, 104, 109 | 9.0, 8.7, 8.2 | 147, 121, 134 |
| The keeper | 146, 142, 144 | 5.9, 5.7, 5.6 | 35, 31, 31 |
| The same with 9 call threads | 142, 139, 146 | 5.7, 6.0, 5.7 | 36, 37, 36 |
| With 11 | 138, 144, 150 | 5.6, 5.7, 6.1 | 25, 27, 40 |

Turns are short again, so the core keeps up. The price is a processor that spins between turns, on nodes of 12 cores or more, while they are that busy.

Of the keeper's samples, 13% were copies and 7% the clock, and no other function had 4%. The allocator's quarter was gone. A turn now reads the clock once for all its events,
which is sound since all were taken before. We did not measure that by itself.

## Against the release

With the further call threads and the keeper, `ced1df6c` answers 159, 172 and 171 thousand calls a second on 16 cores, against the release's 127, 103 and 108. It leaves about two cores idle.
On 8 cores it answers 96, 90 and 95 against 100, 82 and 80, which is less of a gain than the table above led us to expect.

Its [wake p99](earlier-figures.md#wakes-at-peak-before-060) is 2.2, 2.2 and 10.9 ms at 80,000 calls a second. The release has 8.1 to 9.9 at 70,000 to 75,000.
The gain is in the wait: the p99 of `queue` was 1.3, 1.2 and 7.9 ms, against 5.9 to 7.1. We did not measure the two changes apart.

In those three runs the machine's cores waited for its host for 0.7, 2.8 and 18.6 s. We take that for the cause of the third, but one keeper may also suffer more from it than threads that take turns.

**That capacity is only a lower bound.** It was 114,000 each time, which is about one of the rates that the search offers. The next is half as much again, so the load may have been less than 70% of the true capacity.
