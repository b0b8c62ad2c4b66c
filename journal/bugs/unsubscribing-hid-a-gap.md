# Giving a channel up hid a gap

**The problem.** An entry learns of a missed publish only when it joins again, and then closes that channel's sockets. A socket that had given the channel up
in between stayed open, and got later publishes on its other channels, or on the same one if it subscribed again.

**How we knew.** Of the first 950 or so random seeds, 404 gave `SilentGap` and 873 `LeftOpen`. In both, the relay had dropped the entry's session, a publish succeeded, and the socket
unsubscribed a second later. The first 400 seeds held, and so did a record of real clients, as those never unsubscribed.

| Option | |
|---|---|
| Let the checker forgive it | The promise has no such exception, and a client cannot tell |
| At each join, close the sockets that have unsubscribed lately | Each election would close some that have missed nothing |
| **Keep the channel until the relay has answered a later join or change** | Taken. It costs the round trip that subscribing costs. |

The scenario `channels` has this case.

**A wrong guess that was a hole too.** Before the traces, we suspected a deposed leader. It delivered a publish while it asked its quorum, so a socket could get that without
an earlier one that had succeeded at the next leader. No seed has shown this. A relay now sends only once its quorum has answered, which adds a round trip to each delivery.
The figures in [websockets.md](../websockets.md#figures) are from one node, which has no such round trip.

## The same at a deposed leader

That fix trusted any relay's answer. A leader that had slept through an election still answered, so the entry let the channel go, and its next join did not name it.
The last plot of `channels` shows this with a paused leader, which only the entry can hear.

| Option | |
|---|---|
| Ask a quorum for every change | Each entry renews with each shard every 10 s, so idle sockets would cost heartbeats |
| Keep given-up channels until the next join | They would pile up for as long as a term lasts, and close sockets that have missed nothing |
| **A change says whether a socket waits for it, and only then does its answer wait for a quorum** | Taken. It shares the rounds of publishes. A join no longer releases a channel: the change after it does. |

Without the wait, the scenario fails. That is the planted bug `LeaveAtDeposedRelay`.
