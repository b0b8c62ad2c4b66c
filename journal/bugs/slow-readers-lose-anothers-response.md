# Slow readers made a prompt client lose the response of a call that had run

**Found by** an independent audit that went through the admitted limits.

**How it showed.** On a node of 512 MiB, 40 clients did not read their answers. A prompt client of another service of that tenant got `response_too_large`, each time after its write.

**Cause.** The room stayed with those who did not read, and the newest response was the one that was lost. Admission did not look at that room.

**Fix.** A service with unsent responses is refused new calls once its tenant could not hold as much again, and that tenant's stalled transfers are then given up.

**Not chosen.** Refusing all calls of the tenant at that point: a few readers with no token could then stop all its services.

**What it missed.** [Running calls' bodies, and other tenants' answers](response-finds-no-room.md), could still fill the room.

**Cost.** Small calls of a service whose responses pile up are refused too. A response of over 2 KiB takes one more lock, twice.

**Tests.** `floods::slow_readers_cost_a_prompt_client_no_response`, `edge::tests::transfers::stalled_transfers_…`, and those of `responses.rs`.
