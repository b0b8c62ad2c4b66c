# A busy WASI 0.3 caller was told `lease_lost` for a callee that had succeeded

**Found by** an independent audit of the core. The caller began a call and then used its store for 3 s. The callee had written and answered after 0.2 s. No lease lapsed.

**Cause.** A result is checked against its holder's lease when the request's future is next polled. Wasmtime gives a 0.2 request a task. A 0.3 request belongs to the store's event loop, which stands still while the guest computes or blocks.

**Fix.** A 0.3 request gets a task too. That also ends [a deadlock](p3-fan-out-deadlocks.md).

**Cost.** One task for each request of a 0.3 guest. Not timed.

**Test.** `together::a_callees_success_outlasts_its_lease_while_the_caller_is_busy`.
