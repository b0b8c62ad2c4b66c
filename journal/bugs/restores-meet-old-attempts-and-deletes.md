# A restored job runs beside its old attempt, and an unprepared service cannot come back from a delete

**Found by** a tester of `tenant restore`, on real processes with no fault. Both are **open**.

| Shows as | Cause | What a fix needs |
|---|---|---|
| After `--replace`, a job runs while its attempt from before the restore still calls other services | The erasure forgets the attempt's claim. The [floor](../service-life.md) stops only its writes, publishes and calls to its own service. | The leader must end the attempts below the floor, and start no job until they can no longer act. A fixed wait would have to be the longest timeout that any attempt may have. |
| A service that was restored "with its data, but takes no call", and then deleted, refuses a rollback, a secret and a deploy. Another restore brings it back. | Every rollback leads to `Serving`, which needs an image | A rollback to a generation that was `Unprepared` must lead there again |

**Test.** The last check of `a_service_that_cannot_start_without_its_secret_gets_its_data_and_stops_no_other` is expected to fail. The first has none yet.
