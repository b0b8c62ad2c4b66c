# Before an upgrade was confirmed, a move or a change of leader lost countersigns

**Found by** the tester that checks a record of clients' requests.

**How it showed.** While members joined and were drained, with no fault, 10 of 1,068 late repeats of a deleted tenant's deploy acted on the name's next owner. 5 of 5,942 repeats of that owner's own writes got `key_reused`.

**Cause.** A [countersign](next-owners-certificate-is-dropped.md) was an ordinary proposal of the leader that had applied its entry. Those are dropped when a leader yields or hands its group over, as their senders ask again. Nobody asks for a countersign.

**Fix.** They have a queue of their own, which is proposed first, also in a handover's pause, and the release waits for it. Every replica computes them anyway as it applies an entry, so each now keeps those that its log has yet to show. A new leader begins with these. One that is logged twice does nothing.

They were kept in memory, so they were still lost if the leader ended just after such an entry, and the next one had restarted since.

**Since 0.6.0** [no countersign is written](../one-format.md), and the queue is gone. The migration makes up for those that were lost.

**Tests.** `a_second_owners_repeats_are_replayed_after_a_move` and the one after it, in the simulator.
