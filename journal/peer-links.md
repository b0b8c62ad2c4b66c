# Peer links

## The problem

The core sends on four lanes, so that bulk never delays a heartbeat, and code travels beside them. It must hear
`LinkBroke` at both ends whenever envelopes may have been lost, or a forwarded call waits for its deadline. But
`LinkBroke` also fails every call between the two nodes, so a needless one is a visible error.

## Options

These were compared by argument. Only the chosen one was built.

| Option | Why not |
|---|---|
| Each lane connects by itself | A restarted peer is heard on the control lane while another lane is still down. Calls sent to it are dropped, and the late lane's `LinkBroke` fails calls that were fine. |
| Each node dials its own outgoing lanes | Twice the sockets, and the same gap between the two directions. |
| One multiplexed connection | One lost packet of a snapshot delays the heartbeats behind it. |
| Break the connection when a send queue overflows | Turns overload on the log lane into lost heartbeats. |

## The choice

A pair's six connections are one session, which is up only when all of them are. The member with the higher ID
dials. An overflow is announced in the lane itself, by a frame with no envelope.

A dead connection is found by pings, and 2 s of silence on the control lane. Each attempt to connect lasts 500 ms, less than the
kernel's first retransmission, so a healed network is found without its backoff.

With 30 nodes on one machine, before large bodies had a lane of their own, a node held 182 descriptors, 145 of them for peers, and 20 threads.

## What was guessed wrong

Logging a failed dial only when its error changed looked quiet. Behind a relay, a dead peer gives two errors in
turn, and one 45 s run with faults logged 642 such lines. The log now gives the reason once in 30 s.

## Quiet pairs

[A quiet network](quiet-network.md) has since replaced the beats and pings of this section and the next.

At first every node beat to every other on each tick, and pinged each idle lane twice a second. An idle cluster of 30
on two cores then spent 1.5 of them on that (a test build, on a busy machine), and sometimes never became ready,
because handshakes timed out and were begun again.

| Option | Catch |
|---|---|
| Beat less often to all | A frozen holder would get calls for longer than 300 ms |
| Beat slowly to a quiet peer, and send it calls all the same | The same, for the first calls after a quiet time |
| Beat slowly to a quiet peer, and greet it before its first call (chosen) | That call waits for one more round trip |

A pair is quiet when it shares no group and has had no work for 30 s. With that, and a ping every 2 s on the lanes for
calls and logs, the same cluster used 0.9 cores, side by side. Most of what is left is Raft and lease traffic.

Slow beats between all pairs still grow with the cluster: 2,000 envelopes a second for each of 1,000 nodes. So only 16
*neighbours* of a node beat while they are quiet, at distances that double, and all other quiet pairs are silent. The map
spreads over those beats. An entry keeps a holder awake for as long as it has a call there. The connections stay open.

## Busy pairs

Under load no pair is quiet, so [real machines](real-machines.md) brought the beats of all pairs back.

| Option | Catch |
|---|---|
| Skip a beat when another envelope has just gone | A silence of two ticks is too near the 250 ms that means trouble. At 400 nodes a pair has only two calls a second anyway. |
| A slower pace for all | Small clusters would notice a frozen node later, for nothing |
| A pace that follows the number of partners, stated in each envelope (chosen) | Beyond 25 partners, a frozen holder gets calls for up to 700 ms, and adverts of load are older |

A ping now says that the lane may rest, and the next comes after 10 s. A resting control lane is ended by the kernel when what it
sends goes unacknowledged for 2 s. An entry first asks for a service's timeout after 18 ms, where it asked after 6 and again after 18.

## One connection for strangers

At 400 nodes a node had 2,400 connections, and made as many TLS handshakes when it started. A pair outside a pool exchanges a few small envelopes a second.

| Option | Catch |
|---|---|
| One connection for every pair, with large envelopes cut into pieces | A piece that is in the socket's buffer still stands before a call, for seconds on a slow link |
| No connection until the first call | Each first call waits for a handshake, and a dead peer breaks no link |
| Datagrams for small calls | Saves the third packet of a hop, which is a bare acknowledgment. It needs our own retransmission, and a UDP port in every firewall. |
| **One connection, and the others while they are needed** | The first large body, or the first code, waits for a handshake |

Only the last was built. The first connection is that of calls. Small envelopes of the control lane and the log ride on it. The others open in three cases:

- The pair shares a group. It keeps all six, so a cluster of five is as it was.
- A lane has an envelope of over 16 KiB, or code is to be copied. That waits for its own connection.
- The pair's small envelopes come to 64 KiB within a second. Then a renewal could wait behind calls, so the control lane and the log get their own.

A connection that has not been needed for 10 to 20 s closes, with a word from each end, so that nothing is lost and no link breaks. Otherwise an import would leave
connections for code between all pairs, and services would have added sockets.

| 20 nodes on four cores, 300 calls a second, a tenth keyed, one run each | Before | After |
|---|---|---|
| Sockets between nodes | 2,280 | 780 |
| Their segments for a call | 32.6 | 34.9 |

**It saves no packets.** We had expected the lanes to share acknowledgments. But Linux delays one for only 40 ms, and a quiet pair seldom has a second envelope within that time.
