# A guest that is stopped at its deadline seldom gets a log line

**Found by** an independent tester of the fix for callees' deadlines. None of 40 callees got a line, and 8 of 40 calls from clients.

**Cause, by reading.** Only the cell host writes that line, and the node's cancellation usually comes first. A callee's deadline is now the node's alone.

**Open.** Nothing has been tried, and it has no test yet.
