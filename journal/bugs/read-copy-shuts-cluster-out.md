# A copy that is recovered only to read it shuts the cluster out (open)

**Found by** a review of the manual, which tells how to read what only a shut-out node has.

**Cause.** The operator signs that recovery like any other, and the later of two stands. To give up the wrong side, the operator takes the very same steps.

**Considered, by argument only.**

| Option | Verdict |
|---|---|
| The earlier recovery stands | A wrong side could then never be given up. |
| A member ignores a notice from a time at which it served | Two recoveries that know nothing of each other both serve, and neither would give way. |
| A flag that makes a recovery for reading, or a reader of stores that runs no node | Either would do, and is a new interface. |

Nothing is lost: stop the copy, and recover at a node that it has shut out.

**Test.** `a_node_that_is_recovered_only_to_read_it_does_not_shut_the_cluster_out` is expected to fail.
