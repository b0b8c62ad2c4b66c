# A response was lost after its guest ran, because other bodies held the room

**Found by** the developer who fixed [slow readers](slow-readers-lose-anothers-response.md), as what that fix left.

**How it showed.** On a node of 512 MiB, two calls with bodies of 15 MiB slept. A third call ran, and its answer of 15 MB became `response_too_large`. Another tenant's slow readers could do the same.

**Cause.** A response with no room was counted in a second pool for 500 ms, and then dropped, although it was in memory all that time and its client was ready. Admission looked only at the service's own answers.

**Fix.** The second pool is now a reserve from which a response is sent at once. Requests cannot take it. A tenant with few unsent responses may also have whatever is free. A call is refused, unrun, if a response
would find no room: the largest possible one if its tenant holds much, and otherwise the largest that its service has given.

**Not chosen.** Refusing every call while the largest response would not fit: the slow readers of two tenants could then stop a small node. Cutting other tenants' transfers, which [was undone](moving-download-is-cut.md).

**What is left.** Calls that started while there was room can together answer with more than there is. So can a service's first large response, once several tenants have filled both pools. Setting 16 MiB aside
for each call would leave a small node three calls at a time. Holding responses back in their hosts and holders would only move the loss to the deadline, if the readers stay slow.
A large one now waits in its cell for room, until its deadline. `calls_that_were_admitted_together_all_find_room_for_their_responses` is expected to fail.

A send queue between two nodes could overflow too, which ended their calls as `lease_lost`. The driver now tells the core of a queue that has taken a third of the room that is left.
The node then gives that peer no new call, and refuses that peer's. The rest is for the calls under way and for one turn's dispatches, so by arithmetic it takes over a thousand bodies of 16 KiB at once to overflow the smallest queue.
Credit for every envelope would be exact, but needs an acknowledgment on the lane for calls, and most of its envelopes are too small to matter.

**Cost.** A tenant whose unsent responses fill both of its shares has all its calls refused, and on a full node so has a service that once gave a large response. While unsent responses hold over 1/32 of the pool,
a call takes up to five more locks. `torpor_queue_wait_seconds` has no `body_bytes` any more, as nothing waits there.

**Tests.** `floods::a_call_that_ran_keeps_its_response_when_running_calls_hold_the_room`, and those of `responses.rs`.
