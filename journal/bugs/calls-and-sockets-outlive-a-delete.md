# Sockets and calls outlived their service, and a delete ended a hold and forgot jobs' keys

**Found by** testers of 0.6.0 and a review of its code, on real processes.

| Showed as | Cause | Fix |
|---|---|---|
| A node that was paused over a purge and a deploy, or over `--replace`, kept its sockets open into the next service | It learned of a delete only by reading the route while that was still one | The route has a [floor](../service-life.md). Checks, publishes and events all compare a socket's generation with it. |
| A call that outlasted a purge sent a job to the next service, and could publish there | A send is a new call, so its write bore the new generation | A call to its own service, an attempt and a publish bear their generation, and are refused below the floor |
| A tenant rolled a held service back once the operator had deleted it | A hold was only the newest generation's cause | It is part of the life. Only `hold --lift` or the operator's purge ends it. |
| A job ran twice when it was sent again after a delete and a deploy, or a prune | Both erased data that consisted only of ended jobs' records, which are their keys' only trace | Neither erases. The records expire by themselves. |

**Left.** A socket stays open if a hold and its end both fall between two reads of the route. It is still its own service's, with the same data.
A prune of a service that 0.6.0 deleted still forgets its jobs' keys, as a stored prune must apply as it did.

**Cost.** A header of a few bytes on attempts and on a service's calls to itself.

**Tests.** `lives`, and `a_node_that_misses_a_delete_and_the_next_deploy_still_closes_the_old_connections`.
`a_hold_closes_the_sockets_of_a_node_that_was_cut_off_from_it` and `a_prune_of_a_deleted_service_keeps_its_ended_jobs_keys` show what is left, and are expected to fail.
