# A full host failed calls that it should have refused

**Found by** an independent tester, from a caveat in this journal. Of 60 calls that each used 4 of their 128 MiB, 43 got `memory_exceeded` and none was refused.

**Cause.** A start set aside only the initial memory, under the same ceiling as growth. Starts took the last byte, and each failure made room for the next one to fail.

**Fix.** A start sets aside what its service's calls have grown to in the last 10 s, and leaves an eighth of the common part for growth.

**What is left.** A guest that grows far more than its service lately has, on a full host, still fails. Only setting aside all of `limits.memory` would rule that out, and a small host
would then run one call at a time.

**Cost.** One tenant fits an eighth fewer calls on a host. After one very large call, its service may be refused for up to 10 s while others use the host.

**Tests.** `memory::calls_that_would_not_fit_once_grown_are_refused`, and the expected failure `sharing::known_issue_a_guest_within_its_limit_cannot_grow_on_a_full_host`.
