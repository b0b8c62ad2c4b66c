# A change that others had overtaken passed its quotas

**Found by** a tester of tenants and the command, on real processes.

**How it showed.** Two rollbacks at once brought back a revision above `max_memory_bytes`. A redeploy in a paused node brought a deleted service back beyond the quota on services. A lowered ceiling also refused a rollback that only dropped a canary.

**Cause.** Quotas were checked by a read before the change was proposed. That check also took in revisions that were running.

**Fix.** The change or the upload carries what it was admitted under, and its entry checks that. If it no longer holds, the node has it admitted anew. A bare rollback that drops a canary is not checked. Leaving out every running revision failed a test of `rollback --to`, which names its revision and stays refused.

**Rejected.** Pinning the change to the generation that the read saw. That needs no new format, but deploys that come together would each have to go round again.

**Test.** `a_rollback_is_held_to_a_ceiling_as_it_is_made_unless_it_drops_a_canary` and `what_was_admitted_as_adding_nothing_brings_back_no_service_and_no_upload`.
