# A holder disowned one call thousands of times a second

**Found by** three of 44,000 random seeds, in which nodes were not ready 10 s after the faults had ended.

**Cause.** When a link breaks, a holder tells the entry of each call that no result will come. A keyed call goes on after that, so each further break disowned it again.
And a word that cannot be sent counts as a break. On simulated machines that drop packets after a wait of 20 ms, this loop alone kept their queues full:
a node sent up to 4,700 such words a second, and the logs' entries were lost with them. A real driver also reports an unsent envelope as a break, in its next turn. We did not try it there.

**Fix.** A call is disowned at most once in a tick. A call without a key already was only once.

**Test.** `a_holder_whose_link_keeps_breaking_disowns_a_keyed_call_at_most_once_a_tick`. The three seeds pass, the first with 37,000 events in place of 354,000.
