# A dozen busy readers had another tenant's stats refused

**Found by** a tester of tenants and the command, on real processes.

**How it showed.** 23 of 30 reads, one a second, got 503.

**Cause.** Each second's allowance went to whoever came first.

**Fix.** A tenant must leave as much as it has spent. The usual rule, which leaves an eighth of that, would not do beside a few hundred readers.

**Test.** `tenants_that_read_all_they_can_leave_room_for_a_modest_one`.
