# A request that took over a second between two nodes was always refused

**Found by** an independent audit of clients. On idle nodes with 100 Mbit/s between them, a forwarded body of 16 MB with a deadline of 30 s got `route_unavailable` with
`Retry-After`, 6 times of 6. Each try sent the whole body.

**Cause.** A holder accepts a dispatch only for 1 s after it was sent, since its entry may have given it up later. It checks that once the whole body has come.

**Fix.** A holder that gets a body of over 16 KiB late keeps it for up to a second, and asks the entry. An entry that still waits for that holder answers with the limit that a dispatch would have now.
Otherwise the call is refused as before.

**Not taken.** A longer limit for large bodies. The second is tied to the lease: with more, a node that thaws could start a call that was given up.

**Cost.** One round trip for a large body that is late.

**Left.** A request that waits for a second behind other bodies is still shed, with `overloaded`.

**Tests.** In `sim/src/scenarios/narrow/bodies.rs`: `a_request_may_take_longer_than_a_second`, and for the promise `a_slow_request_is_not_run_if_its_entry_has_given_it_up`.
