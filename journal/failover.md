# Replacing a leader that was killed

## The problem

A group noticed a dead leader only by its silence: 600 ms for the first candidate, and a tick more for each further one. Calls without a key
ride that out on their leases. Calls with a key waited, with a p99 of 599 ms in the second after a kill.

## Options

These were compared by argument.

| Option | Verdict |
|---|---|
| A shorter silence | A machine that stalls for 200 ms would lose its groups |
| Stand whenever the link to the leader breaks | A full queue reports a break too, to all followers at once, just when the leader is busiest |
| Stand once a connection has ended and a new one is refused (chosen) | Only the kernel of a dead process does that, or a firewall |

A proxy accepts the new connection and closes it, which counts the same. A frozen process does neither, nor does a machine without power, so those still take 600 ms.

The followers stand 25 ms apart, from the replica after the leader on, since those usually have its whole log. One that hears a candidate who can win leaves it a round.
Each grants a pre-vote only if it knows of the end itself, so a minority's mistake deposes nobody. The simulator also reports living peers as gone.
No lease rests on the time that an election takes: a transfer is as quick.

## Figures

In the simulator, with every call keyed and the lazy followers shuffled by freezes, a killed leader's groups all had leaders again after 20 ms in 149 of 200 seeds,
and after 70 ms at most. Each took one term. [Waiting for silence](keyed-speed.md#followers-in-reserve) takes 650 to 1,020 ms.

On real processes, five nodes shared three cores, which 1,500 calls a second with new keys nearly filled. One node was killed. Three alternating runs each:

| Calls that began in the second after the kill | The release | `5e69d28e` |
|---|---|---|
| p99, ms | 815, 749, 688 | 51, 90, 181 |
| Slowest, ms | 953, 801, 853 | 111, 107, 240 |
| The p99 before the kill, ms | 239, 266, 241 | 43, 95, 84 |

That build also has cheaper commits, as the last row shows.

`torpor-bench scenario keyed --nodes 5` kills a leader at 70% and at 100% of the rate that it has reached. On a quiet 32-core machine, three runs of `d8ba4220`, two of them with
[the variants](keyed-speed.md#what-limits-the-rate) that changed nothing else:

| Calls a second | 26,250 | 35,000 | 37,500 | 50,000 | 35,000 with ten million keys | 50,000 with those |
|---|---|---|---|---|---|---|
| p99 in the second after the kill, ms | 53 | 59 | 76 | 119 | 128 | ∞ |
| p99 before it | 21 | 31 | 32 | 59 | 35 | ∞ |

The last is beyond that cluster's capacity. Each kill took one or two elections, counted until the node had started again.

## A split vote on slow disks

With syncs of 300 ms, a replica whose vote was still on its way to the disk granted a pre-vote for the next term. Its own candidate then won, and was deposed before its first commit.
A replica now grants none until two ticks after its vote is written.

A candidate could do the same to itself: it granted a rival's pre-vote 100 ms before its own votes came. It now grants none until its election times out, or for a second.
Over moves and splits with such syncs, a call then lost its lease in 1 simulated seed of 640, against 5 before. We did not trace the one that is left.
