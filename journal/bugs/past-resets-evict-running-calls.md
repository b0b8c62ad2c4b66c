# A connection with running calls was evicted for its past resets

**Found by** the developer who made hyper's resets count, as what that left.

**How it showed.** On a crowded listener, a proxy's connection that once had over 128 resets in 5 s could be closed with all its calls.

**Cause.** Hyper's table of resets never shrinks. It counted as a backlog, so the connection looked stalled ever after.

**Fix.** The table counts as a buffer. Like streams with full sockets, such connections go only where they fill the listener by themselves.

**Test.** `a_connection_with_a_running_call_is_not_closed_for_its_past_resets`.
