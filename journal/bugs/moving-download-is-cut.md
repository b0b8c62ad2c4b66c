# One tenant's large answers had another's moving download cut

**Found by** an independent audit of the edge's fixes. It came with [the fix for slow readers](slow-readers-lose-anothers-response.md), and was never released.

**How it showed.** On a node of 512 MiB, three clients of one tenant each took 8 MiB at a steady 50 kB/s. When clients of another tenant asked for 12 MiB each, two of the downloads were closed.

**Cause.** A response that waited for room took it from transfers that had not moved for 250 ms, also those of tenants that held more. The node sees progress only when the kernel takes
bytes, which it does in steps of tens of KiB. Between two steps a slow client looks stalled.

**Fix.** That part is undone: a tenant takes room only from its own transfers.

**Not chosen.** A longer wait for other tenants' transfers, which only lowers the rate at which they are cut. Asking the kernel for acknowledged bytes, which says nothing of one HTTP/2 stream.

**Cost.** A large response could again be lost while other tenants' unread answers held much of the pool, which has [another fix](response-finds-no-room.md). A tenant's own slow download can
still be cut for its own calls.

**Test.** `edge::tests::transfers::no_transfer_is_given_up_for_another_tenant`.
