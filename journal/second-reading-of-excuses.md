# A second reading of the checks' excuses

## The problem

Eight failing seeds of [the sweeps for 0.5.0](simulator-findings.md#fresh-seeds-for-050) were ended by seven changes to a check, and not to the nodes. Their author was also their only reader.
A model that had written none of them read each against docs/promises.md and the nodes' code. It asked what else the new condition lets pass.

## Findings

| Check | Excuse | Verdict |
|---|---|---|
| `WrittenAfterFence` | A lone node's pause is no gap in a stream's lease | Sound. It needs every shard to have only that replica, moves the lease by just the pause, and revives none that had ended. |
| `WrittenAfterFence` | The same, for a pause between the order to run and the guest's start | Sound. Only pauses since the holder's last step count, and only if the lease was good as they began. |
| `WrittenAfterFence` | An upload's check counts from when it was asked for | **Too wide.** The promise wants a check that was asked for *after the guest made the write*. The fence's rule passed time zero for that, so a pause excused a piece that was made after it. Only `ActedAfterFailure` used the true time. Now both do. |
| `WrittenAfterFence` | A second pause does not age the node's check | Sound for the holder, whose clock stands still then too. But it also widened an older excuse, which was **too wide**: a reader on another node could write at any time within a lease of its own pause, even if the fence had passed before that pause began. Now the fence moves by the pauses' length, and no more. |
| `WrongCaller` | A stream moves its callee's deadline | **A little too wide.** The journal says that the service's timeout bounds it, but the check took the workload's. It now takes the revision's. |
| `WrongCaller` | The same, for all calls below | The same fault, and a shorter timeout of a service in between was ignored. The least on the way now counts. |
| `RanAbandoned` | A run that was discarded for a replay may start | Sound. It needs the node's own order to stop in its outbox, so a node that forgets that order is still caught. If the run acts, that is `RanTwice`. |

No node's bug was hidden: the tighter checks hold for 2,600 random seeds, 700 of `connections`, 400 of `streams`, 260 of `hidden-pause` and 30 of `late-callees`.

## Tests

`a_readers_pause_excuses_no_piece_whose_fence_had_passed_before` and `a_pause_excuses_no_upload_that_the_guest_made_after_it` give the observer a late piece directly.
Random seeds give all services one timeout, so the change to `WrongCaller` matters only to scenarios that set their own, and has no test.

## Left

`WrongCaller` compares a callee's time with what its caller had at its *start*, and grants a stream its timeout whether or not a piece has moved. So it finds a callee that gets too much time, and not one that is late by its caller's own wait.
The checks of effects after a failure bound that.
