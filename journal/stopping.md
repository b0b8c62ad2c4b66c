# Stopping a node without a failed call

## The problem

SIGTERM ended a node at once. Its clients' calls failed, and so did those that peers had sent to it. Its groups waited
for an election, claimed ticks were recorded as lost, and every change waited 2 s for its lease. Restarting three nodes of
0.2.0 in turn failed 4,125 of 121,880 calls, and a change took 2.8 s. Most of those calls came in the 2 s that the load
tool allows a load balancer to notice. The same trace now fails none.

## When has a node left?

| Option | Verdict |
|---|---|
| Wait a fixed time after the last call | Not built. A dispatch may still be on its way, or a result in a send buffer. The link's end then reaches the peer first, on another lane, and it reports `lease_lost`. |
| Refuse new dispatches, and send them back | Not built. It has the same hole for results, and a refusal costs a redirect that running the call does not. |
| Each peer says farewell (chosen) | Only the entry knows that it has every result, and that it has seen the advert after which it sends nothing. |

A peer that is stopping too holds its farewell back until its own calls have ended. That one condition lets a whole
cluster be stopped at once without taking the quorum from under its last calls.

## Giving a lease back

A holder that starts no more calls could simply confirm every future change. That is unsafe. The message may be delayed
until a later term, in which the leader has not met the node's next boot, and that boot may hold a lease from the leader
in between. So the message names the term. A boot that knew of it was alive after the election, and no later boot can
have a grant from an earlier leader.

A replica with subleases out gives nothing back, since its outposts rely on its lease.

We expected that to end all waits. The simulator still showed changes of 1.7 s, made of two others. An outpost left
without a word, so a change waited a second for its sublease; it now says that its stay has ended. And a replica
confirms nothing in its first second, because subleases of its last boot may run. That wait is left: the new boot cannot
know that the last one ended well, and a note on its disk could be an old one.

## Leaders and schedules

A new leader records all claimed ticks as lost, so the old one must stop claiming and wait. But while it waits for one
firing of a minute, the shard's other schedules would miss their ticks. So it claims on beside a slow firing, and pauses when
only quick ones are left. The simulator then lost firings of 1.3 s that came every second, which always overlap. So it
also pauses after 15 s, and gives up after 20 s. Handing running firings to the successor would lose none, but needs
claims that outlive a term, and was not built.

## Connections

| Moment | What loses a request | What we do |
|---|---|---|
| The listener closes | The kernel resets connections that it has completed, or half completed | A socket filter drops new SYNs for 200 ms first. Their senders repeat them, and are then refused. |
| A busy HTTP/1.1 connection closes | The next request crosses the FIN | The last answer says `Connection: close` |
| An idle one closes | The same, rarely | Nothing can prevent it |
| The notice | Nothing, but `Connection: close` here would make direct clients reconnect for every request | Connections are left alone until the listener closes |

A terminal's Ctrl-C, and systemd by default, signal the cell hosts too. So children ignore both signals.
