# A quiet successor kept its replicas unready

**Seen.** In one random seed, three of five nodes failed `/readyz` for good, although they served all their shards. One of them had been ready until exactly 3 s after a move.

**Cause.** A successor inherits how far its replica lags. Its parent had had elections after its release, and so had committed entries 8 to 10, which the successor lacks. The successor's own log ended at 9, as nobody wrote to it.
Each replica waited for entry 10, and after 3 s took itself for behind.

**Wrong guess.** The seed also had a change of engine and a removal, and we first suspected the count of code and the check of the map.

**Fix.** A successor inherits the lag only up to its base.

**Test.** `a_quiet_successor_is_level_although_its_parent_committed_more`.
