# Other tenants' small calls ended a running one

**Found by** an independent audit, from a caveat in the documents. A keyed call within its limit got `memory_exceeded` for good, when three others started.

**Cause.** A host evicted the largest call whenever half of its reserve was used, with no request waiting.

**Fix.** Nothing is evicted. A newcomer that does not fit is refused unrun.

**Cost.** Guests that sleep on much memory keep it until their timeout. Beyond the common part each tenant's starts leave as much free as it has, but the rule did not count the start itself, so many tenants together could fill the reserve.
A start now leaves its own size free, up to a sixty-fourth of the host. Without that cap, a tester had large calls refused beside a single hog. So a small call of half their size finds room beside any number of them: `memory::no_number_of_hogs_shuts_out_a_modest_tenant`. Calls that grow after their start can still fill it.

**Test.** `sharing::a_newcomer_is_refused_and_no_running_call_is_ended_to_make_room`. It replaces two tests that expected the eviction.

**Later.** A tenant's only call may now start beyond its equal share, if it leaves that spare room. So `calls_that_grow_together_leave_room_for_a_modest_tenant` holds, which was an expected failure.

**Open.** Two tenants whose calls grow one after the other still fill a host: `known_issue_calls_that_grow_one_after_another_shut_out_a_modest_tenant`. We tried to hold growth to the rule for starts, so that it leaves as much free as its tenant has.
That passed this test, but a small guest beside a hog of 61 of 64 MiB then never answered (`a_response_does_not_wait_for_the_memory_of_the_work_after_it`). It hurts the modest tenant that the reserve is for, so it was taken back.
