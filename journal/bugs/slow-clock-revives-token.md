# One slow clock revived expired tokens

**Found by** a reading of the manual, which described it.

**How it showed.** A node whose clock was behind took an expired token, and one that was ahead refused a good one.

**Cause.** The node that took the request compared the time.

**Fix.** The leader that reads the token does, by a quorum of its shard's clocks.

**Test.** `no_single_clock_revives_a_token_or_ends_it`.

**A tester of the fix** killed one of three nodes, and one fast clock then ended tokens. Where the clocks that are heard disagree, the silent node's last reading now decides, and otherwise the answer is 503.
