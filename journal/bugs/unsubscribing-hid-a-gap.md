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

The scenario `channels` now ends with this case.

**A wrong guess that was a hole too.** Before the traces, we suspected a deposed leader. It delivered a publish while it asked its quorum, so a socket could get that without
an earlier one that had succeeded at the next leader. No seed has shown this. A relay now sends only once its quorum has answered, which adds a round trip to each delivery.
The figures in [websockets.md](../websockets.md#figures) are from one node, which has no such round trip.

## Open

A relay answers a change without asking its quorum. So a socket that unsubscribes in the moment in which its entry still talks to a deposed leader can keep a gap. This is from reading, and has no test.
