# One tenant's firings made another miss ticks

**Found by** a reader who compared the pages: one said that other tenants' ticks go ahead, and another that they can be missed.

**How it showed.** In the simulator, with commits of 120 ms and one tenant with 8,000 ticks a second in a shard, another tenant's schedule with a tick each second
and a grace of 1 s missed half of its ticks.

**Wrong guess.** The pages blamed the claimed firings. But tenants already took turns to start those, and one that holds too many has its ticks put off.

**Cause.** Outcomes were recorded in the order in which they came, 256 in an entry. A schedule's next tick enters the index only with the outcome of its
last, and that stood behind thousands of the other tenant's.

**Fix.** After each record, the outcomes that are left are ordered so that tenants take turns.

**Cost.** One sort for each record, of at most the 16,384 firings that a shard holds.

**Test.** `no_tick_is_missed_beside_a_tenant_whose_outcomes_outrun_the_log`.
