# Other tenants' small calls ended a running one

**Found by** an independent audit, from a caveat in the documents. A keyed call within its limit got `memory_exceeded` for good, when three others started.

**Cause.** A host evicted the largest call whenever half of its reserve was used, with no request waiting.

**Fix.** Nothing is evicted. A newcomer that does not fit is refused unrun.

**Cost.** Guests that sleep on much memory keep it until their timeout. Beyond the common part each tenant's starts leave as much free as it has, but the rule did not count the start itself, so many tenants together could fill the reserve.
A start now leaves its own size free, up to a sixty-fourth of the host. Without that cap, a tester had large calls refused beside a single hog. So a small call of half their size finds room beside any number of them: `memory::no_number_of_hogs_shuts_out_a_modest_tenant`. Calls that grow after their start can still fill it.

**Test.** `sharing::a_newcomer_is_refused_and_no_running_call_is_ended_to_make_room`. It replaces two tests that expected the eviction.
`known_issue_calls_that_grow_after_their_start_shut_out_a_modest_tenant` is expected to fail.
