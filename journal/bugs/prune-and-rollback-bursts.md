# One tenant's burst of prunes or rollbacks stopped every shard

**Found by** independent audits of load and of bounds: one with prunes, and one with rollbacks that were all rejected.

**How it showed.** A service had 1 MB of history. After 2,400 such requests at once, other tenants' plain calls failed until 9 to 24 s after the last answer.

**Cause.** Each of these entries decodes the whole history, 15 to 20 ms, on the one thread that applies all groups. The leader bounded requests only by
their number, so thousands entered the log, and every replica had to apply them after their askers had gone.

**Fix.** Changes and prunes take turns (`leader/turns.rs`). A tenant has up to 32 changes in a shard's log, or one entry that may read a whole history.
After an entry that read or wrote much, the tenant rests in proportion. The other asks wait at the leader in a line for each tenant (`leader/lines.rs`),
where they can still expire.

We did not refuse the excess as `overloaded`. A leader cannot say that a change was not made, because an earlier leader may have taken it. So a request
that never gets its turn ends as `outcome_unavailable` after 10 s.

**Cost.** One tenant makes at most 32 changes for each commit of a shard, and about 16 MB a second of work on histories.

**Test.** `a_burst_of_prunes_enters_the_log_one_at_a_time_and_not_after_it_has_expired`.
