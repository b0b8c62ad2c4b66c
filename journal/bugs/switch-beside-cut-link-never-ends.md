# With one link down, `cluster upgrade` does not end

**Found by** an independent tester of the operator's tools.

**How it showed.** All three members had switched, one was not ready, and the command still waited after 45 s.

**Cause.** Its wait is bounded only for a member that is silent.

**Open.** No fix was tried. It could exit with 5, and name the member.
