# One tenant's many backlogs stopped others' delayed jobs

**Found by** a tester of extremes. While 36,000 services of one tenant each had a job due, another tenant's job was still waiting 30 s after its time, on an idle node.

**Cause.** A leader keeps a bounded table of services with work, and read its index only while half of that was free. One tenant could fill it. A job that is due in over a second is known only to the index.

**Fix.** Tenants share the table by the usual rule (`core/src/jobs/index.rs`). The index is read on past a tenant that has its share. That tenant gets a cursor of its own, which goes back once it has room, and only while nothing else is to be read.

**Cost.** Going back reads the rows of the services that are in memory again, about once for each 6,000 that end.

**A sibling.** Jobs that waited for a route paused their whole service, for a second each. Such a job now has only its own pause. So a large backlog of them costs a claim for each, once in an eighth of its age.

**Tests.** `a_tenant_with_more_backlogs_than_fit_hides_no_other_and_loses_none_of_its_own` and `jobs_that_are_blocked_do_not_pause_their_service`.
