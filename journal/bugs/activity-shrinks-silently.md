# Activity that a node had lost was shown as whole

**Found by** independent audits of the console and of clocks. After a restart of the node that had answered 20 failures, the
console said that nothing had failed. With one clock ten minutes ahead, a third of the calls were missing.

**Cause.** A node's history is in memory, by its own clock. It answered zero for any step that it did not have.

**Fix.** Steps from before a node's start, or before a jump of its clock, are `partial`, and the console says "at least". A node
whose clock is far from the reader's shifts the steps by the difference.

**Cost.** One more look at the clock in each turn of the core. A new cluster's figures say "at least" until they span its whole
window.

**Tests.** `steps_from_before_a_start_or_a_jump_of_the_clock_are_partial`, and "totals that may lack a node's history say so" in
the browser.
