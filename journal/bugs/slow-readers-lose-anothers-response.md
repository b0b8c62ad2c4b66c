# Slow readers made a prompt client lose the response of a call that had run

**Found by** an independent tester who went through the admitted limits.

**How it showed.** On a node of 512 MiB, 40 clients did not read their answers. A prompt client of another service of that tenant got `response_too_large`, each time after its write.

**Cause.** The room stayed with those who did not read, and the newest response was the one that was lost. Admission did not look at that room.

**Fix.** A service with unsent responses is refused new calls once its tenant could not hold as much again. A response that still finds no room has its own tenant's stalled answers and
uploads given up for it.

**Not chosen.** Refusing all calls of the tenant: a few readers with no token could then stop all its services.

**What is left.** A response's size is not known before its guest runs. So one can still be lost if many running calls answer at once, or if their own request bodies fill the share.
Curing that needs cell hosts that keep a response until the node has room for it. `floods::a_call_that_ran_keeps_its_response_…` is expected to fail.

**Cost.** Small calls of a service whose responses pile up are refused too. A response of over 2 KiB takes one more lock, twice.

**Tests.** `floods::slow_readers_cost_a_prompt_client_no_response`, `edge::tests::transfers::stalled_transfers_…`, and those of `responses.rs`.
