# Four tests of real processes can fail on a starved machine (partly open)

**Found by** running them in a loop on four cores beside other suites. We repeated that with about twenty busy threads for each core.

| Test | Failed | Cause | Change |
|---|---|---|---|
| `each_kind_of_guest_ends_as_it_should` | 1 of 5 | The spinner needed 5 s of CPU within its deadline of 30 s | Its limit is 500 ms, through `replay --cpu-limit` |
| `waits_times_starts_commands_and_calls` | 3 of 14 | `torpor-bench waits` is for an idle cluster, and ends at the first refusal. Each was "the guest could not be started in time". | It no longer runs beside the ten nodes of the other test in its file |
| `on_thirty_nodes_of_which_five_store_the_service` | 3 of 11 | The compiler, at 15 steps of nice, had not finished the first deploy when the harness's 120 s were over | None |
| `outcomes_count_toward_the_quota_until_they_expire` | 0 of 28 | By reading: a shard waits for no portion while it does not hear the tenant's leader | None |

**What we tried.** Counting refusals, playing the trace again, and starting the flood over. A review found each looser than the test had been, so they were undone.

**Left.** A starved node rightly refuses, and a test that allows no refusal then fails. None of the four has failed with the machine to itself, which is how `cargo test` runs them.

**Review.** A developer who had not written the two changes found them as strict, by reading. No assertion changed, and the other guests must now end within the lower limit too. The default limit of 5 s is no longer reached in this test.
