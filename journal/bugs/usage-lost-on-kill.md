# Usage was lost when a node was killed

**Found by** an independent audit that tried the known issues.

**How it showed.** 300 calls succeeded, and their node was killed 0.3 s later. None was ever counted. With 100 tenants, two thirds were lost after 5 s.

**Cause.** The sums lived only in the process, for 2 to 60 s. A report with no answer was dropped, because sending it again might have counted twice.

**Fix.** Each change to the sums goes into a file in `/dev/shm` before any answer of that step leaves, and the next process goes on from it. A report is sent until it is
answered, and the tenant's shard remembers the last one that it counted from each node.

The file is not in the data folder: a stalled disk would hold up every call, and a folder that is put back in time would bill twice.

**Left.** A power cut or a lost machine still loses what was not reported, and a guest that dies with its process is not counted. Only a replicated write
before each answer could change that: until then the call has left no trace outside the machine. Even a local sync would make every call wait for a disk, and fail with it.

**Cost.** One `write` to memory for each turn of the core in which a call ends, and a row for each tenant and node that has reported.

**Tests.** `usage_outlasts_a_kill` on real processes, `the_next_process_has_the_same_sums_and_open_reports_whenever_the_last_one_ends`, and
`a_report_counts_once_however_late_it_comes_again`. The simulator keeps the journal over a kill, and checks that nothing is billed twice.
`usage_outlasts_a_power_cut` is an expected failure.
