# A node whose program was replaced could not find the next one

**Found by** an independent review of the code.

**How it showed.** After `install` over the running file, the node looked for `torpor (deleted).next`.

**Cause.** It asked the kernel for its path again for each order.

**Fix.** The path is read once, at the start.

**Cost.** None.

**Test.** `a_node_whose_program_was_replaced_finds_the_next_one_beside_it`.
