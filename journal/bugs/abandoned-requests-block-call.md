# Sixteen dropped requests blocked every later host call

**Found by** an independent audit of guests. A guest gave up on 16 requests to a silent server, and its next key-value write hung until the deadline.

**Cause.** A host call keeps one of 16 permits until the node answers it, and nothing told the node that the guest had stopped waiting. The wait for a permit also
ignored the request's timeouts.

**Fix.** Dropping the wait sends `Abandoned`. The core calls the request off and answers it, which frees the permit and the memory by the usual way. A callee
without a key may act until the fence that it was given, so its answer waits for that. Otherwise its caller could report a failure while it still acts.
The wait for a permit ends at the request's connect timeout, or else its first-byte timeout.

**Wrong guess.** A drop cannot wait for room in the channel to the host's loop, and reserving that room beforehand would have capped a host at 256 open requests. So it goes on a list.

**Cost.** A guest that dropped a request and counted on its delivery must now wait for it, as under any other host.

**Tests.** `abandoned::a_request_that_is_dropped_is_called_off`, `abandoned::a_timeout_ends_the_wait_behind_other_requests`.
