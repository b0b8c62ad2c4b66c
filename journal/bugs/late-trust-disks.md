# A late `trust-disks` covered a disk that was put back afterwards

**Found by** an independent audit that followed up leads. The node that passed the order on froze, the command ended at another, and
after the thaw the order ended a wait of a later reboot. A deploy and a write were lost.

**Cause.** The order's 3 s were counted in ticks, which stop while a node is frozen. And it said nothing of which waits the operator had meant.

**Fix.** The order ends by the clock. That alone would leave a request that is read late, so the command first reads each member's
boot from the cluster's status, and the order goes only to those boots. Messages between peers already reach only the boot that they were sent to.
The API at first still took an order without `boots`, for whatever ran when it was read. It now refuses that.

The simulator's test first passed without the fix: with no reboot the old disk was known to be old, and no order covers that.

**Cost.** One more request. A member that starts during the command gets a second order, which takes 3 s more.

**Tests.** `a_late_order_to_trust_disks_covers_no_later_boot` in the simulator, and
`late_orders::a_request_that_comes_again_after_its_command_does_nothing`.
