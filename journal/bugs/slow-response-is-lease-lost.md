# A response that took two seconds between two nodes ended as `lease_lost`

**Found by** an independent tester of clients. On healthy nodes with 50 Mbit/s between them, a forwarded response of 16 MB without a key got `lease_lost` 3 times of 3, after
all its bytes had reached the entry. So did 9 of another tenant's 180 responses of 20 KB behind it.

**Cause.** A result's fence was the end of the route lease as of the guest's end, so at most 2 s ahead. It travelled with the body, and later renewals did not count.

**Test.** `a_response_may_take_longer_than_a_lease` in `sim/src/scenarios/narrow/bodies.rs` is expected to fail.
