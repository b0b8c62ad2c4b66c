# A forwarded call's publish was dropped after 40 ms

**Found by** a tester, whose chat closed after each election, and at a round trip of 10 ms.

**Cause.** A publish kept its first fence, which for a forwarded call is its first lease of 40 ms. A young term's relay holds publishes for 200 ms. It then dropped the publish in silence, so the guest waited 2 s for `outcome_unavailable`.
The simulator's test had met that silence, and had been changed to allow an unknown outcome.

**Fix.** When its fence passes, a guest's publish gets the next, as a write does, and is sent again. A relay takes the latest fence of one that it holds, and answers one that it drops.
Entries know a repeat only for as long as they remember its token, so no fence lies more than 4 s after the publish, and they remember for 10 s and not 8.
An owner's publish keeps one fence, since that stands for its token. Just after a leader's stop it may be refused, with `executed: no`.

**Tests.** The scenario `channels` has guests publish through every node in a young term, and catches the planted `PublishKeepsFirstFence`. `sockets_outlast_their_shards_leader_and_miss_nothing` again allows no unknown outcome.
