# On narrow uplinks, a rebuild made each leader sick and never ended

**Found by** a tester of the core, with uplinks of 100 Mbit/s and a shard of 150 MB. The copy needs 13 s, and had not ended after 75. All four healthy nodes fell sick in turn.

**Cause.** A leader's heartbeats waited in its uplink behind the pieces of its snapshot. It took that for lost packets, and handed over. The new term ended the pull and dropped its rows, and the next leader did the same.

**Fix.**

- The rows are committed, so a pull goes on from its source in any later term. It ends with the offer of whichever node leads by then, and keeps telling that one to hold its log.
  A source that no longer leads adds one more pass, since the new leader has kept its log only since its own offer. This also ends the loop for a source whose disk is the narrow part.
- While a node sends large envelopes on the log's lane, it judges its network only by what it receives. Its own queue delays only what it sends, and would move with the lead. Steady large writes had made leaders sick in the same way.
- While its heartbeats are late, a source halves its pieces, down to an eighth.

**Wrong guess.** Smaller pieces were meant to keep the leader well by themselves. But a piece has at least one row, and the tester's rows of 500 KB hold that uplink for 40 ms each.

**Cost.** A node that sends large entries, and loses only outgoing packets, is found sick later or not at all. If a source dies, its pull is given up after 3 s, and no longer at the next election.

**Test.** The scenario `narrow-uplinks`, in which heartbeats share a machine's queue. Each of its first five seeds failed before. The planted bugs are `SickByOwnQueue` and `PullEndsWithTerm`. The tester's rebuild now takes 14 s, and no node is sick.
