# A repeated request brought a revoked token back

**Found by** a reader of the code. It was shown by a test of the state.

**How it showed.** A token was made from a client's `secret`, and revoked. The same request came again, with no `Idempotency-Key` or after a day, and the token was good again.

**Cause.** The manual offers the `secret` as the way to make that request repeatable. But a revocation only deleted the token's row, so nothing told a repeat from a first request.

**Fix.** A revocation leaves a trace for 90 days, and a request for that token gets `conflict` meanwhile. The trace names nobody, so it also outlasts the tenant.

**A tester of the fix** revived three other kinds of token in the same way: a deleted tenant's, which then read the next owner's data, one that a restore had suspended, and an expired one.
An erasure now leaves the same trace for each token, and a request gets `conflict` if its token's row is there and void. A good token is replaced as before.

**Since 0.6.0.** The trace had ended after 90 days, so that their number was bounded, and format 5 had none. But only the operator makes tokens, which bounds them well enough. So each ended token now has a row of 41 bytes for good.
The [migration](../one-format.md) makes one for each trace that is left, and for each revocation in the audit trail. Of a token that format 5 erased with its tenant, nothing is known.

**Cost.** A secret cannot be used again on purpose either.

**Tests.** `a_repeated_request_brings_no_void_token_back`, `a_token_that_has_ended_long_ago_stays_void` and `so_does_one_that_ended_in_an_earlier_format`.
