# A guest that was stopped at its deadline seldom got a log line

**Found by** an independent audit of the fix for callees' deadlines. None of 40 callees got a line, and 8 of 40 calls from clients.

**Cause.** Only the cell host wrote that line, and the node's cancellation usually came first. A callee's deadline is the node's alone.

**Fix.** The node writes it, whichever timer comes first, and the cell host does not.

**Cost.** One line in the service's log for each such call.

**Test.** `the_log_says_once_that_a_guest_was_stopped_at_its_deadline`.
