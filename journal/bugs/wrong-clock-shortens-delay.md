# A leader with a wrong clock starts a job just before its delay ends

**Found by** [a record of jobs on three real nodes](../jobs.md#a-record-from-outside), on a busy machine. While one node's wall clock was wrong, one of 5,112 jobs was dated 10 ms before its client had sent it, and started before its delay was over.

**Cause.** A delay starts from the later of the leader's own clock and the median of the replicas' readings (`WallTime::no_earlier_ms`). A peer's reading is late by its transit. The leader's own clock usually makes up for that,
but not if it is behind, or so far ahead that it does not count. So the job is early by up to that transit. A key's time to live is dated in the same way, but its promise is for healthy clocks only.

The simulator did not show it, as `JobTooEarly` is not checked once any clock has jumped.

**Open.** Neither of these has been built:

| Option | Cost |
|---|---|
| Add a margin while the leader's clock disagrees | Delays are that much longer meanwhile. It misses a clock that is behind by less than a second. |
| Date the job by readings that the peers took after it arrived | A round trip before each delayed job's entry, or a second entry |

**Test.** `a_leader_with_a_wrong_clock_starts_no_job_before_its_delay` in the simulator is expected to fail.
