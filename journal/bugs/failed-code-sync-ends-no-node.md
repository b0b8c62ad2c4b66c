# A node whose syncs of code failed did not exit

**Found by** two independent audits.

**How it showed.** The node ran on, made and deleted 20 packs a second, and called that an overload. Nothing was lost.

**Cause.** Only the store's errors ended a node.

**Fix.** An I/O error in storing code, in a collection or in a checkpoint of the index ends it too.

**Test.** None in the project: the audits injected the error with `strace`.
