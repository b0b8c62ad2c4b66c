# A shard that named lost code stayed on two replicas beside idle members

**Found by** an independent audit of the fix for lost code.

**How it showed.** A cluster grew to seven while a founder was leaving. One shard named code of which no whole copy was left, and kept its two replicas until the
operator acted, so any one failure would have stopped it.

**Cause.** One move was to add the new replicas and to drop the founder. The dropping must [wait for the code](lost-code-blocks-moves.md), and the adding waited with it.

**Fix.** The shard gives such a move up after 10 s. The root then plans one that only adds replicas, and afterwards the one that waits.

**Cost.** The new replicas may copy the shard twice. While it waits, the shard may be spread over zones less evenly than others.

**Test.** `a_shard_that_lost_code_keeps_on_its_nodes_still_gets_all_its_replicas` in the simulator.
