# A repeated request brought a revoked token back

**Found by** a reader of the code. It was shown by a test of the state.

**How it showed.** A token was made from a client's `secret`, and revoked. The same request came again, with no `Idempotency-Key` or after a day, and the token was good again.

**Cause.** The manual offers the `secret` as the way to make that request repeatable. But a revocation only deleted the token's row, so nothing told a repeat from a first request.

**Fix.** A revocation leaves a trace for 90 days, and a request for that token gets `conflict` meanwhile. The trace names nobody, so it also outlasts the tenant.

**A tester of the fix** revived three other kinds of token in the same way: a deleted tenant's, which then read the next owner's data, one that a restore had suspended, and an expired one.
An erasure now leaves the same trace for each token, and a request gets `conflict` if its token's row is there and void. A good token is replaced as before.

**Left.** Until an upgrade is confirmed, an entry must leave the same rows as in 0.4.0, so none of this holds. A trace ends, so that their number is bounded.

**Cost.** A secret cannot be used again on purpose either. A shard with such a trace logs its clock once a minute.

**Tests.** `a_repeated_request_brings_no_void_token_back`. `a_token_that_was_revoked_before_the_confirmation_stays_so` and `a_token_that_was_revoked_long_ago_stays_so` are expected failures.
