# A leader with a wrong clock started a job just before its delay ended

**Found by** [a record of jobs on three real nodes](../jobs.md#a-record-from-outside), on a busy machine. While one node's wall clock was wrong, one of 5,112 jobs was dated 10 ms before its client had sent it, and started before its delay was over.

**Cause.** A delay started from the later of the leader's own clock and the median of the replicas' readings (`WallTime::no_earlier_ms`). A peer's reading is late by its transit. The leader's own clock usually made up for that,
but not if it was behind, or so far ahead that it did not count. So the job was early by up to that transit, and so was the end of a key's life.

The simulator did not show it, as `JobTooEarly` is not checked once any clock has jumped.

| Option | Verdict |
|---|---|
| Add a margin while the leader's clock disagrees | It misses a clock that is behind by less than a second |
| Date the job by readings that the peers took after it arrived | A round trip before each delayed job's entry, or a second entry |
| **Keep an upper bound for each peer's clock** | Built. An envelope says what its receiver's clock had reached as it left, which bounds its transit. A delay starts from the median of those bounds. |

**Cost.** Each delay is longer by about the best recent round trip, and by up to 10 ms for drift.

**Test.** `a_leader_with_a_wrong_clock_starts_no_job_before_its_delay` in the simulator, with errors from 20 ms to an hour.

**The scenario `jobs`** had been loosened to give a guest a second to start, as one simulated wake in 31 takes up to 500 ms. That also hid any wait in the cell host. It now takes off only the wake that the dice drew, and allows 50 ms.
