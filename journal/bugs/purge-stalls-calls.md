# Returning freed memory stalled the thread that happened to do it

**Found by** the [rebuild](../not-taken/long-steps.md#freed-memory), where a few calls were refused just after each flood of large bodies.

**Cause.** mimalloc returns freed memory to the kernel four seconds later, all at once, inside whichever allocation comes next. That took 107 ms for 538 MiB, on
a cell host's only thread or on a call thread. A host that got no further call did not return it at all.

**Fix.** The allocator never purges by itself. Every four seconds, a thread of the front and one of each host's readers do it. A node with little memory
still returns each block as it is freed.

**Cost.** One thread in the front, and a wakeup of each idle process every four seconds.

**Test.** `a_host_that_gets_no_more_calls_returns_what_large_bodies_took`.
