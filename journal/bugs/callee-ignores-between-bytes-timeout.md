# A call to a service ignored its between-bytes timeout

**Found by** a tester of clients.

**Cause.** Only the outbound client applied it.

**Fix.** The cell host times a callee's pause from the read that finds nothing (`guest/pause_limit.rs`).

**Tests.** `relays::a_callees_pause_runs_into_its_callers_between_bytes_timeout`.
