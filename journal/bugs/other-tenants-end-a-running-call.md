# Other tenants' small calls ended a running one

**Found by** an independent audit, from a caveat in the documents. A keyed call within its limit got `memory_exceeded` for good, when three others started.

**Cause.** A host evicted the largest call whenever half of its reserve was used, with no request waiting.

**Fix.** Nothing is evicted. A newcomer that does not fit is refused unrun.

**Cost.** Guests that sleep on much memory keep it until their timeout. Beyond the common part each tenant's starts leave as much free as it has, but many tenants together can still fill the reserve, and modest ones are then refused.
The test that ruled this out relied on eviction, and is now the expected failure `memory::known_issue_many_hogs_shut_out_a_modest_tenant`.

**Test.** `sharing::a_newcomer_is_refused_and_no_running_call_is_ended_to_make_room`. It replaces two tests that expected the eviction.
