# A copy that was recovered only to read it shut the cluster out

**Found by** a review of the manual, which tells how to read what only a shut-out node has.

**Cause.** The operator signed that recovery like any other, and the later of two stands. To give up the wrong side, the operator takes the very same steps.

| Option | Verdict |
|---|---|
| The earlier recovery stands | A wrong side could then never be given up. |
| A member ignores a notice from a time at which it served | Two recoveries that know nothing of each other both serve, and neither would give way. |
| A reader of stores that runs no node | It would need its own form of each command that reads. |
| **`cluster recover --to-read`** | Built. Nobody signs its notice, so no member would believe it. The copy also notes on disk that it may have no peer. |

Only a node that is shut out and has no link takes it, so it cannot split a running cluster. The node must run as a drill, or the copy would fire the cluster's ticks and jobs again.

**Test.** `a_node_that_is_recovered_only_to_read_it_does_not_shut_the_cluster_out`. It moved from the simulator, which has no signatures, to real processes.
