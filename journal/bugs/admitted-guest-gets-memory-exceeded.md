# A full host failed calls that it should have refused

**Found by** an independent audit, from a caveat in this journal. Of 60 calls that each used 4 of their 128 MiB, 43 got `memory_exceeded` and none was refused.

**Cause.** A start set aside only the initial memory, under the same ceiling as growth. Starts took the last byte, and each failure made room for the next one to fail.

**Fix.** A call starts only if there is room for what it and the others are likely to grow to, by a moving mean for each service. Starts leave an eighth of the common part for growth.

**Wrong guess.** We first set aside the service's recent peak, which [failed other calls](stale-peak-fails-others.md).

**What it missed.** A guest that [grows far more than its service lately has](growth-fails-on-a-full-host.md).

**Cost.** One tenant fits an eighth fewer calls on a host.

**Test.** `memory::calls_that_would_not_fit_once_grown_are_refused`.
