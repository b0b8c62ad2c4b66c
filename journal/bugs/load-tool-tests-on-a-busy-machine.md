# Two tests of the load tool fail on a starved machine (open)

**Found by** running them in a loop on four cores beside six other suites, where each failed in 2 of 7 runs.

**Cause.** `torpor-bench waits` is for an idle cluster, and ends at the first refusal, which a starved node rightly gives. And a spinning guest needs 5 s of CPU within 30 s to reach its limit, or it ends at its deadline.

**What we tried.** Counting refusals, and playing the trace again. A review found both looser than the tests had been, so they were undone. Neither test has failed with the machine to itself, which is how `cargo test` runs them.

**Tests.** `waits_times_starts_commands_and_calls` and `each_kind_of_guest_ends_as_it_should`.
