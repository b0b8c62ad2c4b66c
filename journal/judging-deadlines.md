# Judging deadlines on real processes

## The problem

The load tool shares its machine, so some of the time that it measures is its own. It used to widen every deadline by 100 ms
plus the worst lateness of any send in the run. That passed a run in which 231 answers came over 50 ms late. Under outside
faults it judged no deadline at all, so the runs on real machines could not show that promise broken.

## Whose time was it?

| Option | Catch |
|---|---|
| The run's worst lateness | One stall excuses every call |
| The lateness of the call's own send | A call is timed from its real send already. The stall that matters is the one in which its answer lies unread |
| The kernel's time of arrival | Hyper reads the socket, and over HTTP/2 one read holds many answers |
| All stalls during the call | A long call on a busy machine collects excuses that cannot have delayed it |
| Stalls around its send and its answer (chosen) | It needs a task that ticks on each sender, and a guess at how long catching up takes: 50 ms |

The fixed allowance is now 10 ms, and stands only for the network. The margin around a fault's recorded times is a separate
100 ms, which no stall widens: a stale result is excused only for the time that it lay unread.

## Was the entry well?

| Option | Catch |
|---|---|
| Whoever injects faults lists them | Their clock is not the tool's, and a command to many machines takes seconds |
| An entry that answers other calls is well | One that is cut off from its peers answers nothing for a while, and that is the case to judge |
| Probe `/healthz` (chosen) | Four requests a second from each tool to each node. A freeze under 500 ms may be missed, and a node that is too busy to answer in 250 ms is excused |

The probes keep one connection, because a node can restart between two of them.

## Old and new

One node got 200 calls in 4 s with a deadline of 200 ms, through a proxy that held each answer back. One run each, on a busy machine.
A stall is SIGSTOP to the load tool for 1.5 s.

| Answers took | Beside that | Blamed before | Blamed now | Excused now as the tool's |
|---|---|---|---|---|
| 330 ms | | 1 | 199 | 1 |
| 1 s | A stall | 35 | 186 | 14 |
| 1 s | `--outside-faults` | 0 | 200 | 0 |
| 150 ms | A stall | 0 | 0 | 8 |

A tool that is always behind still excuses everything. So the report counts the calls under each excuse.
