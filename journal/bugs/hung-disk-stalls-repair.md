# One replica's hung disk stalled the repair of a healthy node

**Found by** an independent audit of the store.

**How it showed.** A node that had missed deploys asked a peer with a frozen file system, and waited for ten minutes while three
healthy replicas had the code.

**Cause.** That peer's threads for code were all stuck in writes, so it never answered.

**Fix.** Reads of code have threads of their own. If even those hang, the peer says so after 2 s, and the next one is asked. The limit is
on the side that reads: the asker cannot tell a hung disk from a slow link, or from a wait for room, and would give up on both. A recovery
does not count code as lost while a survivor fails to answer for it.

**Cost.** Four more threads.

**Test.** `code_is_read_while_writes_hang_and_a_peer_is_refused_while_reads_do` in the server.
