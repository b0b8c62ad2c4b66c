# Six tests passed without running

**Found by** a review of tests that had been loosened.

**How it showed.** Five tests of full disks returned at once where `unshare` could not mount, and the test of a slow leader did so
without `strace`. All counted as passed. CI did not install `strace`.

**Fix.** They fail when they cannot run. `scripts/test` ignores them, and CI installs their tools and runs them with the other
ignored tests.

**Cost.** `scripts/test` no longer covers full disks with real processes.

**Tests.** Those that use `SmallDisks` in `e2e/storage.rs`, and `a_leader_whose_syncs_are_slow_hands_over`.
