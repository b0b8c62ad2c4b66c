# A quiet network

## The problem

Any message to a node outside the pool made the pair beat, and a call kept all five replicas beating for 30 s. Under load that is every pair. At 400
simulated nodes and 750 calls a second, the mean node sent 790 statuses a second. The beats carried four things: proof of life, load, leaders, and a bound on the clock.
An [earlier design](not-taken/quiet-calls.md) removed them by letting a guest start for a call that was given up. This one keeps that promise.

## Figures

`torpor sim run --scenario envelopes --seed 1 --nodes N`, one run for each row. Each cell is the mean node's envelopes a second, beside those of calls and the checks of clocks.
A forwarded call takes 2.0 in every row. Checks come with the calls that an entry runs itself, two for each, and were as many before.

| 100 nodes | Idle | 5% of services active | 55%, and one hot | The same, 150 ms slower |
|---|---|---|---|---|
| Before | 148 | 519 | 533 | 651 |
| No beats, timeouts on evidence, and usage in batches | 130 | 138 | 187 | 250 |
| Also grants on beats, and subleases renewed together | 106 | 115 | 122 | 123 |

| 400 nodes | | | | |
|---|---|---|---|---|
| Before | 149 | 1,068 | 1,091 | 1,204 |
| No beats, timeouts on evidence, and usage in batches | 131 | 140 | 192 | 257 |

With [usage going to each tenant's shard](usage.md) again, and the checks of clocks counted after the plus sign:

| Nodes | Idle | 5% active | 55%, and one hot | The same, 150 ms slower |
|---|---|---|---|---|
| 100 | 106 | 145 + 75 | 135 + 270 | 135 + 26 |
| 400 | 107 | 145 + 18 | 139 + 228 | 137 + 26 |
| 1,000 | 107 | 109 + 9 | 136 + 220 | 167 + 25 |

A phase lasts 2 s, so it does not show a whole round of usage. On 1,000 nodes it lasts 1 s, and the scenario fails: 2,708 of 3.75 million calls are refused.
All go to the hot service in its first 150 ms, when it jumps from nothing to 112,500 calls a second.

[That is mended](choosing-a-holder.md#a-burst-cannot-wait-for-a-tick) up to 400 nodes at least. With [results that check the clock](second-clock.md#riding-on-other-envelopes), and the [limits for large clusters](crowds.md):

| Nodes | Idle | 5% active | 55%, and one hot | The same, 150 ms slower | Calls failed with no fault |
|---|---|---|---|---|---|
| 100 | 106 | 147 + 0 | 134 + 4 | 137 + 0 | 0 |
| 400 | 109 | 145 + under 4 | 139 + under 4 | 145 + under 4 | 400 |
| 1,000, two commits earlier | 107 | 109 + under 4 | 136 + 5 | 174 + 7 | 938 |

So the 150 hold with the checks, except on the slow network at 1,000 nodes, where Raft has 125 instead of 95. We take that for the first reports of usage, which fall into that short phase.

**The windows made the scenario fail on 400 nodes, where it had passed.** When all round trips jumped by 150 ms, a node took every holder for late, and paused them.
A shortened run on 400 nodes lost 937 calls. With a pause only after the second late answer it lost 53, and none once a node's own transit counted as usual too. Both are kept.
At `dae2c48c` the whole scenario passes on 100 and 400 nodes, where the worst phase has 147 and 145. On 1,000 it fails for the slow phase's 172 alone.
At `ced1df6c` those are [147, 145 and 171](earlier-targets.md#a-nodes-traffic).
`hot-flood` on 150 or 400 nodes was not run again.

Forty real nodes on one 32-core machine took 4,000 calls a second, a tenth with keys. In three alternating runs with one load tool, a call took 25.7 to 25.8 segments in `14d1862`,
and 15.0 in `dae2c48c`. The target was half, or 12.9. We did not split the rest by socket. By the figures on [60 machines](real-machines.md), about nine are the call and its hop, which leaves six for keys and beats.

The kinds of envelopes tell the changes apart:

| Change | Kind | Before, and after |
|---|---|---|
| No beats | Statuses, with 5% active | 237 to 26 on 100 nodes, and 790 to 28 on 400 |
| Timeouts on evidence | Timeouts, on the slow network | 48 to 0 |
| Grants on beats | Leases | 24 to 0, and 39 to 0 on the slow network |
| Usage in batches | Raft and RPCs, with 5% active | 256 to 87 |
| Subleases renewed together, with no hails | Statuses and subleases, with one hot | 73 to 32 |

| Calls lost through other nodes, mean of four victims | 100 nodes: before | After | 400 nodes: before | After |
|---|---|---|---|---|
| To a frozen node | 304 | 110, and 120 | 351 | 109 |
| To a killed node | 0.5 | 0.7 | 1.7 | 0.7 |

A kill costs the calls in flight, which were two or three in all, so that row is chance.

On ten real nodes that shared four busy cores, one was frozen or killed for 4 s, among 3,533 calls at 500 a second. The builds did not alternate.

| Calls failed, in three runs | `14d1862` | `66109ba8` |
|---|---|---|
| Frozen, with the calls that entered there | 200, 200, 200 | 201, 200, 199 |
| Killed | 1, 2, 0 | 3, 3, 3 |

On real processes, 40 nodes got 800 calls a second, a tenth keyed, on four cores that they shared with a build. `14d1862` took 81 segments for a call, and a build with these
changes and faster commits 46. Both were overloaded, with 37% and 84% success, so that one pair of runs says little. The pings' own share was not measured.

## What replaces each beat

| The beat carried | Now |
|---|---|
| Load | Every envelope does. After 0.5 s it is forgotten, as a holder that seems busy gets no call with which to say otherwise. |
| Leaders, shards, stopping | The last status is a *hint*. A node tells a change to all peers that it was in touch with in the last 9 s, and a hint is used for 8 s. |
| Proof of life | A peer is *usable* until there is evidence against it. It is *present* only if it was heard within a lease, which is what placement, uploads and the cluster's status ask, after a greeting. |
| The clock | An old stamp loses 1/32 of its age. A node *hails* first if that would cost a quarter of the time left, and waits one round trip. |

The evidence is a report from a pool mate, a broken link, or a hail that stays unanswered for 200 ms. A peer that owes an answer is hailed after 300 ms of silence, so only a long call
costs envelopes. A node that has heard nobody for 250 ms may have missed reports, and drops all its hints.

A dispatch still expires a second after it was sent, on its holder's clock, so a thawed node starts nothing that was given up. Only a holder knows the service's `timeout`. If a key's
claim would lose over an eighth of that, the holder sends the call back, which brings the entry a new stamp.

## Reports

The next pool mate in the order of IDs reports, when it hears another beating peer 175 ms after the last word of the silent one. That envelope's own delay is taken off, so a network
that becomes slower causes no report. A node whose own tick was late reports nothing. A report costs one envelope for each member, so a node may send three at once and then 40 envelopes a second.

A pool can freeze as a whole. Then the first neighbour that has missed a beat by 300 ms reports, unless it has had a report. Neighbours take turns, so one is due on nearly every tick.

No report shows a cut between just two nodes. At first that took 600 ms to notice in any cluster, where beats took 250 in a small one. So a node that works with at most 25 strangers hails any
that it has not heard for 250 ms, before it gives it work. A call over so quiet a pair waits one round trip more. The same rule at 1,000 nodes would put a hail before most calls.

## The second clock

A peer that had been quiet for a lease could [check no clock](second-clock.md), so its result waited for a question to a pool mate. A holder's view of its entry spans two gaps between calls, so
by arithmetic that would have hit a fifth of all calls at 1,000 nodes.

| Option | Verdict |
|---|---|
| Ask a pool mate for each such call | 300 envelopes a second at 1,000 nodes, by that arithmetic. Not built. |
| Trust a peer that echoes a stamp which a pool mate has echoed too | That stamp may have waited in a socket through the pause. Not built. |
| **Shorten the lease by what the peer could hide** | A sixteenth of the quiet time. A check is needed only if that takes half of what is left. The planted bug is `TrustQuietPeer`. |

## Grants

A leader granted leases as soon as a quorum had answered its heartbeat, in envelopes of their own. A grant that follows another within 250 ms now waits for the next envelope to
that pool mate, which is a tick at most. The holder then asks on every tick, inside its own beats.

## Timeouts

An entry asked about each call that took over 18 ms, within a budget. On a slow network that is every call. Now a busy entry waits for twice the usual transit, if that is longer.
Calls that are slow by themselves still spend the budget of one in 25, which a frozen holder's short `timeout` needs.

## Pings

Four lanes pinged every 10 s, and 0.7 or 2 s after their last envelope. Two connections for code pinged every 20 s. Now a lane pings only when a hail has had no answer for 500 ms.
The kernel ends a connection whose bytes go unacknowledged, and probes one that is idle for three minutes, for the sake of firewalls.

That left one hole. Only the member with the higher ID dials, and it would never learn that an idle peer has lost power and come back. So a node *knocks* at those that have not dialled it, which makes them ping.

## Bare acknowledgments

Linux stops delaying acknowledgments on a socket once one has gone alone, as after each result. The next request is then acknowledged at once, apart from its answer.
Two sockets on loopback made 120 exchanges, five a second, from either end:

| `TCP_QUICKACK` | Segments for an exchange |
|---|---|
| Left alone | 3.46 |
| Cleared before each request, or after each answer | 3.37, 3.30 |
| Set to 2 after each answer, which would cost a busy pair a segment | 3.03 |
| **Cleared 50 ms after the last read** | 2.98 |

One task does that for all lanes (`links/acks.rs`). On 40 real nodes at 600 calls a second, a node's segments fell from 898 to 821 a second, in one pair of runs on overloaded cores with unlike build profiles.
At 4,000 a second on 32 quiet cores, this and the batches of usage together took a call from 18.4 to 19.2 segments (three runs) to 17.9 to 18.2 (five). The aim was 15.5.
On those two machines the CPU for a call was 1,707 to 1,799 µs before and 1,842 to 1,960 after, and the p99 of warm calls 89 to 122 ms and 140 to 172. The builds did not alternate, and differ in other changes too.

## The load tool's own segments

By the map and with `trust_clock`, a call on 60 machines took 5.7 segments, and the floor's 2.8. We looked for the difference between the nodes. But one node alone showed most of it,
once `ss -ti` had split each socket's segments into those with data and those without.

Hyper's HTTP/2 client flushes a request's head before the task of its body has run. Linux acknowledges a second small segment as soon as it is read. The floor's client writes once.
The tool now lets the body join the head (`pool/gathering.rs`).

| One node, 750 calls a second over 48 connections, one run each | Data in | Bare out | Data out | Bare in | All, by the tool's count |
|---|---|---|---|---|---|
| Before | 1.95 | 0.97 | 0.98 | 0.95 | 5.02 |
| After | 1.01 | 0.02 | 1.00 | 0.97 | 3.03 |

That makes the comparison fair, and Torpor no faster: a client that writes twice still costs two segments more. Figures from the earlier tool are higher by two, the release's too.

## What is left

- A node that works with more than 25 strangers notices a cut that nobody else sees 600 ms after its first unanswered call. Beats took 650 ms from the cut.
- A guest's first effect over a pair that was quiet for 0.6 s waits for a renewal of its call lease.
- A call that waits for longer than 300 ms, over a pair with no other traffic, costs two envelopes every 400 ms.
