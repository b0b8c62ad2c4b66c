# A service call that was under way at the response was cut at the client's deadline

**Found by** three independent audits: of guests, of the replicated state, and of clients' records.

**How it showed.** A guest began a call to another service, responded, and waited for that call, as the documents' own example does. With a short
`Torpor-Timeout-Ms` the callee was stopped at the client's deadline. The client had its success, and no log said anything.

**Cause.** A callee's deadline was fixed when the call was made. The caller's moves at its response, and nothing told the callee.

**Fix.** The caller's node moves the deadline of each call that is under way: at its entry, and with an `Extend` message at its holder, which passes it on to that
guest's own callees. The callee's own `timeout`, and one that the guest set, still bound it. For a call that may be extended, the node keeps the deadline and the cell host
only the service's `timeout`. The ledger keeps a keyed callee's claim for the longest that it can take. Key-value operations no longer expire at the
client's deadline either: their fence is what keeps them from acting late.

The first idea was to give every callee the long deadline, and have the caller's node cut it. But then a guest in the middle of a chain
could not answer its own callee's timeout any more.

**Cost.** One message for each callee that is under way at a response.

**Test.** The scenario `late-callees`, and for the host `a_deadline_that_may_be_extended_is_left_to_the_node`.
