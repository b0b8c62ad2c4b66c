# A node whose disk was put back was ready before it had its code again

**Found by** random seed 2029123 on `9024362d`, the only such one of 44,000. An independent audit then showed it with real processes.

**How it showed.** A node booted from a snapshot that lacked 60 deploys. While it fetched them, a peer restarted once. The node said ready, the next disk was replaced, and 20 to 60 deploys were lost.

**Cause.** The wait for code ended after 10 s without progress, and progress showed only at the end of a batch. One pass that obtained nothing marked all code as hopeless.
We had first thought that it needed a cluster of two, and uploads that nobody had acknowledged. It needed neither.

**Fix, and its cost.** [One rule](../readiness.md), with no timer.

**Test.** The simulator's `slow-rebuilds`, which catches the planted bugs `ReadyAfterWait` and `SilenceDenies`.
