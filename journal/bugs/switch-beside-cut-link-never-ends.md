# With one link down, `cluster upgrade` does not end

**Found by** an independent tester of the operator's tools.

**How it showed.** All three members had switched, one was not ready, and the command still waited after 45 s.

**Cause.** Its wait is bounded only for a member that is silent.

**Fix.** Every wait but that for a member's check ends once that member has been in one state for 30 s. The command then exits with 5, and names the member and the state.

**Cost.** A member that takes over 30 s to become ready gets the same exit.

**Test.** `only_a_check_is_awaited_without_end`.
