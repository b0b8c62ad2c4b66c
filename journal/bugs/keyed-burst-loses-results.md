# A burst of large outcomes recorded finished calls as `lease_lost`

**Found by** an independent tester of the core. Three nodes on 100 Mbit/s got 60 calls with keys, each with an answer of 1 MB. Every guest ran to its end and no
node failed, yet about half of the keys were `lease_lost` for good. The pause of a move did the same on slow disks.

**Cause.** A result was fenced once, by the end of its route lease as the guest finished. It then queued for more than those 2 s, although the lease was being
renewed all the while. And it was offered for only 4 s.

**Open.** The fix to try: while the lease lasts without a break, the holder moves the fence on, by a small message on the control lane that overtakes the result, and
it offers the result for longer. The simulator's check of leases must then follow a keyed result's lease until that result reaches the ledger.

**Test.** `outcomes_that_queue_on_their_way_to_the_ledger_are_recorded`, in the simulator's `scenarios/claims/tests.rs`, is expected to fail.
