# A request that took over a second between two nodes was always refused

**Found by** an independent tester of clients. On idle nodes with 100 Mbit/s between them, a forwarded body of 16 MB with a deadline of 30 s got `route_unavailable` with
`Retry-After`, 6 times of 6. Each try sent the whole body.

**Cause.** A holder accepts a dispatch only for 1 s after it was sent, since its entry may have given it up later. It checks that once the whole body has come.

**Test.** `a_request_may_take_longer_than_a_second` in `sim/src/scenarios/narrow/bodies.rs` is expected to fail.
