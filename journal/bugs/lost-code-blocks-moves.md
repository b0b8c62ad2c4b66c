# One lost component blocked every move and rebuild

**Found by** an independent tester, from a lead in the store.

**How it showed.** A cluster of one had a flipped bit in the code of an old generation. Two nodes joined, and no group ever got a
second replica. In a cluster of three, an emptied node never voted again.

**Cause.** A handover and a rebuild wait until the node wants no code at all.

**Fix.** They do not wait for code that is lost. Calling code lost too soon would lose it, as the replica that leaves then drops its
copy. So a failed fetch proves nothing: each replica must answer that it lacks the code, three times in a row, while it is ready and
not compiling. Only one that is dead or leaving may be silent.

**What we passed over.** Reusing the count of what a pass could not obtain. That includes timeouts and broken links.

**Cost.** A node that finds damage is unready for up to a minute, and moves wait as long.

**Test.** `neither_a_rebuild_nor_a_move_waits_for_code_that_is_lost`, in the simulator.
