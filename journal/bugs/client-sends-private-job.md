# A client ran a private queue's handler through a gateway

**Found by** a tester of the walls between tenants and clients. A service passed its clients' requests on to another, whose jobs were not public. A client added `Prefer: respond-async`, and the handler `queue` ran with its message.

**Cause.** The holder took the calling service for the sender. But the wish was a standard header, which the gateway had from its client. By reading, a request for a service's own files could become a job in the same way.

**Fix.** A service's private job also needs `Torpor-Delay-Ms`. A client's request with that header becomes a job or is refused, so no guest has it to pass on. A request for own files is never a job.

**Cost.** A service that sent `Prefer` alone gets 403, which names the header. `torpor:jobs` and Python's `jobs.send` have always sent both.

**Tests.** `a_private_job_needs_a_header_that_no_client_can_pass_on`, and `a_guest_sends_jobs_to_itself_and_to_the_services_that_it_may_call`.
