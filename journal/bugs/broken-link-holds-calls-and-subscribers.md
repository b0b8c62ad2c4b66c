# One bad link silenced subscribers, or held calls until their deadlines

**Found by** a tester of the core, but for the third row, which came from reading.

| The link | What users saw | Cause |
|---|---|---|
| Is down, between a leader and a node with sockets | Those got no publish, and were closed | The driver reports each envelope that it drops, and the detour tests the link in each tick. Each report ended the session that the relay had just carried. A firewall's refusal ended it at the other end. |
| Returns for a moment, and breaks again | Calls waited out their deadlines | Calls were let on at the first answer, but a detour gave its calls up only once |
| Loses only its connection for calls | The same, for 30 s | Only the control lane started a detour |
| Loses 30% of its packets | Calls stalled for seconds, and nothing was reported | Each detour ended after three answers |

**Fix.** Each link has one state (`membership/peers/link.rs`): direct, in doubt, or down. A link that is down takes no call until it is mended, and its tests make the driver end its connections.
A link with open calls is tested as soon as their lane is quiet. Each further stall makes a link answer steadily for four times as long, up to 10 s, and from the third it is reported.
While a relay carries a peer's envelopes, dropped ones end no session, and a refused connection does not mean that the peer has ended.

A stall is no longer a matter of time. It is proved by the peer's echo of a later stamp, which comes by another way. So neither distance nor a frozen node counts against a link.
Counting the ticks with an answer, as before, would not do for a long probation: at a round trip near a multiple of a tick, jitter leaves some ticks empty.

**What failed.** Longer detours hid a lossy node's late envelopes, so it was found sick too late in one fresh seed of 30. The link's tests are now timed too.

**Open.** The last row is fixed only in the simulator. On three real nodes, in one run, a link with 30% of loss was reported after 22 s. Of 1,531 calls 430 took over 500 ms, some of them after the report, and the slowest 3 s.
By reading, stalls are counted only during a detour, a link in doubt seeks no relay for the log's lane, and each end returns to the link by itself.

**Cost.** Two small envelopes every 400 ms between two pool mates whose only calls are long ones. A link that keeps stalling takes no calls, even if it could have carried some.

**Test.** The scenario `broken-links` has all four, and each of its first twelve seeds failed before. The planted bugs are `DropsEndSessions`, `UntestedLink` and `NoLinkProbation`.
The simulator did report dropped envelopes, but any close satisfied its check of channels. A broken link that holds envelopes now also ends its session after an unanswered hail, as the driver does.

## A refusal that came before any relay

A tester found an event stream silent for up to 10 s once a firewall began to reject its shard's leader. The leader was refused before it had a relay, took the entry for dead, and ended its session without a word.
The entry had a relay by the time that it noticed, so it kept the session until the next renewal.

Now an entry renews its sessions with a peer when their link goes down, which is after 2 s. It then learns that they have ended, and joins again or closes the sockets that have missed something.
Joining anew at that point would also close sockets of sessions that are well, for a publish that is on its way. The test is `a_refusal_before_any_relay_silences_no_socket_for_long`.
