# Connections were opened and written to after their calls had failed

**Found by** two testers, on real nodes, in three ways:

- A holder that thawed wrote up to 160 KB more to each upload, which completed some.
- It also made its second attempt to connect.
- After a pause with its clock, a guest made up to 17 new writes to its open connection.

**Causes.** The fence was checked when a connection was ready, and when hyper took a piece into its buffer. A whole body had one check, before its head.
And one check of the clock covered whatever the guest wrote in the next 100 ms.

**Fix.** One `Fence` guards each lookup and each attempt to connect. `Transport` checks it before each write and before the end, below TLS, for HTTP and TCP alike.
Whatever finds it passed asks for a later one, so the event that handed an unsent request back is gone. A fence covers only what the guest had written when it was asked for.
A request that is dropped before it is all written ends with a reset.

A request that the kernel has taken whole is not reset, as a guest may send one and not wait for its answer.

**Cost.** Each write to a connection, and each piece of a streamed request, waits for a round trip to a peer. Writes that follow each other share it. With `trust_clock`, or on one node, it is a turn of the core. It was not measured.

**Tests.** `nothing_is_dialled_written_or_ended_after_its_fence`, `a_fence_does_not_cover_what_its_guest_wrote_after_it_was_asked_for` and `given_up::the_rest_of_a_failed_calls_upload_is_dropped_with_a_reset`.
The scene `write_after_pause` of `connections` catches `CheckCoversLaterWrites`. The observer used to excuse every write just after a pause.

**What went wrong.** Each attempt to connect first waited for the fence by itself, and a fence wakes only one waiter. A tester found that a late fence lost a name's first address, and the request hung.
The loop that starts the attempts waits now (`no_attempt_is_forgotten_while_a_fence_is_late`).
