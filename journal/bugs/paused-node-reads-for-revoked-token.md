# A paused node gave a revoked token data that was stored later

**Found by** a tester, on real nodes. Two thirds of the reads that were open during a pause returned a value that was stored after the revocation.

**Cause.** A read checked its token again only if it had taken 2 s by `CLOCK_MONOTONIC`, which counts neither a pause nor a suspend.

**Fix.** It always checks again, so no clock is involved.

**Cost.** One more read at the tenant's shard for each read with a tenant's token.

**Test.** `hidden_pause::a_node_whose_clock_stood_still_shows_a_revoked_token_no_later_value`. The library that hides a pause had to learn to stop `CLOCK_MONOTONIC` too.
A first version read a list of generations, and passed without the fix.
