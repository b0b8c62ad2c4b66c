# A response that took two seconds between two nodes ended as `lease_lost`

**Found by** an independent audit of clients. On healthy nodes with 50 Mbit/s between them, a forwarded response of 16 MB without a key got `lease_lost` 3 times of 3, after
all its bytes had reached the entry. So did 9 of another tenant's 180 responses of 20 KB behind it.

**Cause.** A result's fence was the end of the route lease as of the guest's end, so at most 2 s ahead. It travelled with the body, and later renewals did not count.

**Fix.** A result with a body of over 16 KiB names the run of the lease under which its guest ran. If its fence has under 250 ms left on arrival, the entry keeps it and asks the holder
when that run ends now. A run that has had a gap has no end to give. The last check stays where it was, so the holder still held its lease from the call's start until then. The holder keeps nothing of the call for this.
A callee's response takes the same way. A guest that goes on after such a response was stopped 4 s later without word of its success, and now has until 4 s after the deadline.

At first the lease of a shard that was moved or split ended with the holder's last call, so a slow response was still lost then. It now lasts until the deadline of the last such response.

The simulator's observer took a result's last possible fence as of its guest's end. For these results it now follows the holder's lease for as long as that can have lasted without a gap, as it does with keys.

**Not taken.** A small message ahead of the body, fenced on its own arrival. That would move the last check to seconds before the client's first byte.

**Cost.** One byte in each result, and one round trip for a large one that is late. A holder that dies during that round trip loses a result that had up to 250 ms left.
After a move, a holder may go on renewing the old lease until such a deadline.

A removal [waits for such a response](remove-cuts-bodies-in-flight.md) too.

**Tests.** In `sim/src/scenarios/narrow/bodies.rs`: `a_response_may_take_longer_than_a_lease`, `a_callees_response_may_take_longer_than_a_lease`, `work_goes_on_after_a_slow_response`, `a_slow_response_outlasts_a_move_of_its_shard`, and for the promise
`a_slow_response_is_lost_if_its_lease_had_a_gap`.

**Review.** A developer who had not written the observer's change found it right. With an entry that ignores fences, it caught a slow response in 10 of 10 seeds once the holder had heard nobody for 2.3 s. It cannot see a gap while word of the quorum reaches the holder through other nodes, so `a_slow_response_is_lost_if_its_lease_had_a_gap` checks the answer itself.
