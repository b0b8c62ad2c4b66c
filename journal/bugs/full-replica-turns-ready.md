# A replica with a full disk turned ready whenever known code was uploaded again

**Found by** an independent audit.

**How it showed.** With two such uploads a second, the node refused 4 to 9% of calls that its peers could have run.

**Cause.** The driver took any store that succeeded for room, also one that had nothing to write.

**Fix.** The driver reports only refusals. The core takes the disk for full until a fetch brings something or nothing is awaited, and the node [owes the upload](../readiness.md) meanwhile.

**Test.** `a_node_that_cannot_store_code_leaves_calls_to_the_others_until_it_can` covers the new path, but not the repeated upload: the event that caused the bug no longer exists.
