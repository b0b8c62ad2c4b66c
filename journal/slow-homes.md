# A balancer that avoids slow homes

## The problem

On [400 machines](where-the-time-goes.md) a tenth of them held 87% of the slowest wakes, because their cores were stolen. Their work was no greater than the others'.
In a prototype, a load tool that chose between two holders by their latency took the p99 from 164 to 72 ms. But the shipped HAProxy passes TLS on untouched, and sees no call's latency.

## What the balancer goes by

| Signal | Verdict |
|---|---|
| The latency of its own calls | Only for plain HTTP/1.1. It includes the guest's time, and an avoided node gives no more samples. |
| Open calls or connections | Streams, sleeping guests and idle connections count as load |
| The time of its checks | One sample a second |
| Only `/readyz` failing on a sick node | That needs 10 ms more than three times the others' delay, and is all or nothing |
| **The node's own delay, in the answer to each check** | It is the same for both ports, and goes on while the node is avoided. It is up to three seconds old. |

We chose by argument, and built only the last. The delay is the one by which a node finds itself sick. Stock HAProxy keeps it in a variable, and needs one rule for each home and second.

Each balancer has the same figures, so all would move their calls at the same moment, and then back. So services move one by one, in the order of their positions' low bits, between the home's bonus and twice that.
A position's second is fixed, so a service's code is warm on two nodes at most, and a home's calls are shared by all its fellow holders.

## Connections that stay open

HAProxy chooses only when a connection opens. A node that loses all its services therefore ends its balancers' connections, each after an answer. It learns of that in the check itself, so a node with no balancer never does.
A node that loses only some of its services ends none, as it would end the others' connections too.

## Figures

These are the wakes' p99 in ms in `scenario busy-machines`, on a machine with a load average of 55 to 120. The new build had no LTO at all, and took 1,520 to 1,960 µs for a call by the map, where 0.5.0 took about 1,010.
So they do not show what the choice gains. That needs two release builds on a quiet machine.

| | Calls a second for each machine | 0.5.0 | With the choice |
|---|---|---|---|
| Weak, through HAProxy | 450 | 638 | 299 |
| Weak, by the map | 600 | 231, 132 | 561, 264 |
| Busy, by the map | 600 | 72, 54 | 108, 91 |

To tell the choice from the build, one development build was then loaded by the map with the choice and without it, alternately, on two weak machines with 375 calls a second each.
The wakes' p99 was 215, 258, 273 and 104 ms without it, and 217, 115, 132 and 106 with it. Four earlier runs with it gave 118 to 360. So the choice is not seen to do harm, and the dearer build is the likelier cause above.
The rig is unkind to it in one way: only homes are warmed, so each service that moves wakes again at its second.

In three of the four runs in the table, one call of 14,000 got no answer, and in one of them five were late. The load tool did not send a request again that had crossed a `GOAWAY`, although HTTP/2 then says that it was not taken.
It now does, and eight further runs of 8,000 calls lost none. That is the likely cause, as the lost calls themselves were not traced. Nor were the late ones.
Node's own clients lost none of 37,666 calls through HAProxy, over both versions of HTTP with and without TLS, while each node in turn was throttled. They met 33 closes and 12 changes of an HTTP/2 connection.

## Stalls that the delay missed

On 60 machines, entries that lost 30 to 60% of a core made 88% of the slowest wakes, and kept 75 to 90% of their calls. A machine's stolen time in one second correlated with that of two seconds later by 0.76, so there was time to move them.
The delay came from one reading of a timer in each tick, without the worst three of 20. Those are the very stalls that make a p99.

| Option | Verdict |
|---|---|
| A smaller bonus for the home | The signal is as noisy as before, and each service that moves among equals wakes again |
| The kernel's count of stolen time | It correlates best, by 0.82, but knows nothing of other programs on the machine |
| The calls' own `queue` | A tenant's flood at every node would move others' services to and fro |
| A quicker timer | It wakes an idle node |
| **The checks of the clock** | A busy node makes hundreds a second. They pass its sockets and its core twice, and no guest. |

The balancer's delay now adds what checks took beyond the quickest, each weighed by the time since the last. A node with `trust_clock` makes none, and goes by its health alone.
We chose by argument. The rig could not weigh it on a machine with a load average over 100.

## Custom domains

HAProxy looks a host up in a file that the command keeps, before it hashes the name. The list is a survey of all shards, so each page of 1,000 costs one read at every leader, of up to 1,000 rows.
That is why it is read only every five minutes, and for at most 30 s. It was tested with six domains, and not timed with many.

## Not done

Over plain HTTP the PROXY header keeps HAProxy from sharing its connections to nodes. In the rig, a stall then made clients open so many that it could not recover at 750 calls a second a machine. `X-Forwarded-For` would let it share them.
