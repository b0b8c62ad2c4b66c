# Hundreds of nodes, and one in trouble

## The problem

On 400 two-core machines, a service with 15% of all calls took its pool down, and the pool stayed down when those calls had ended. Ten seconds of three times the rate did
the same to the whole cluster. In that state a node sent 7,000 to 8,800 segments a second to peers outside its pool, where a healthy one sent 1,500 to 2,300.

Such a machine has one queue for all packets, so leases wait behind calls. The simulator had let the control lane pass that queue, and so could not show this. It now has both kinds of machine.

Each cause is a rule that is harmless for one sender, and that all senders follow at once:

| One node | What 400 make of it |
|---|---|
| Hails the five replicas every 75 ms while a call has no holder | By arithmetic, up to 5,300 hails a second for each replica, and as many answers |
| Renews an overdue claim or sublease on every tick | Up to 4,000 a second |
| Dispatches for 600 ms to a holder that does not answer | 27,000 calls of a hot service in one machine's queue |
| Asks about the timeout of one call in 25 | Several questions for *each* call of a holder that is behind |
| Tells each change of its status to all peers that it is in touch with | 400 envelopes each time that a lease lapses or returns |

## The design

What all peers together send to one node must not grow with their number. [The limits](../docs/queues.md#large-clusters) apply beyond 40 members:

- **Pace.** A hail is repeated after 5 ms for each member. That loses little, as a peer that was hailed tells its changes unasked.
- **Wait for the echo.** A renewal or an inquiry is not repeated while the last is on its way.
- **A window for each holder.** Even one call from each of 400 entries is 180 ms of a machine's packets. So the window can be less than one: after a late answer the entry pauses.
- **Ask about a timeout after 300 ms,** unless the service is known to have a short one. That is within the 700 ms by which a frozen holder may overrun it.

Smaller clusters keep their quick repeats. They cannot flood a node with them.

## Figures

`torpor sim run --scenario hot-flood --nodes 150 --seed 1`, and the same for `power-cut-flood`. Each is one run. Envelopes are those of the mean node in a second.

| A hot service: calls failed in 1,000 | First 2 s | Next 2 s | Fifth second | Statuses, and renewals of claims, by then |
|---|---|---|---|---|
| Before | 252 | 298 | 302 | 307, 33 |
| Paced hails and subleases, and the window | 50 | 155 | 183 | 58, 45 |
| Also waiting for the echo, later questions, and heat from calls that wait | 13 | 0 | 0 | 25, under 4 |

| Half the machines stop for 3 s: calls failed in 1,000 | Meanwhile | Next 3 s | The 2 s after | Statuses by then |
|---|---|---|---|---|
| Before, but with the later questions | 240 | 679 | 794 | 1,870 |
| After | 227 | 59 | 0 | 28 |

On 400 nodes the hot service costs 7 to 9% of all calls for 4 s, and 0.4% in the fifth. So the pool recovers, but later than the scenario demands.

The changes within a row were not measured apart. `wide-flood` did not collapse on 150 nodes before, and was not run on 400. At their default size the three scenarios are too small to
prove much, so a unit test with 200 peers holds the pace.

## What failed

- **Asking the other replicas before the holder.** In `weak-machines` on 30 nodes it took the p99 from 115 to 190 ms down to 29 to 74. On 200 it rose from 231 to 420 ms, as the questions
  then flooded the whole pool. It was not committed.
- **Renewing a sublease at only one replica, however overdue.** `far-from-outposts` failed on 45 nodes, also when a short grant made the node move on to the next replica.
- **Holding back every second question until the first is echoed.** A replica that must read the route answers only the second. Now that applies only to a peer that may be behind.

## Readings of metrics

Each reading hailed all members and waited 400 ms. When 400 nodes were read at once, the mean node reported 11 healthy members as silent. Now a node goes by its hints. It greets those in doubt, and the 32 that it has not heard for longest.
So in an idle cluster of 400, a node needs up to 13 readings to see a shard that has no leader although all its replicas run.

## What is left

- After 8 s without calls, the first ones make each node hail all others. At 400 simulated nodes that is 810 envelopes in a second.
- Requests to a ledger's leader have no window.
- A node that finds no holder pulls up to 40 maps a second while its peers' versions differ from its own.

## The limits beside those on calls

- Greetings to a silent peer, and changes of status, go out once in 5 ms times the members, which is 2 s at 400.
- A claim or a sublease is not renewed again until the peer has read the last renewal, or for 1 s.
- A scrape of the metrics pings 32 members and any in doubt, and otherwise goes by other nodes' reports and broken links.
