# A long head or late trailers ended a shared HTTP/2 connection

**Found by** the developer who wrote the screen for faulty requests, as what that left.

**Cause.** A head was held until it was whole, so one of over 384 KiB ended its connection. And hyper forgets a stream 5 s after it has reset it, and takes later trailers for a request with an old number. Behind a proxy, both ended other tenants' calls.

**Fix.** A head of that length is too large in any coding. So its fields are decoded as they come, only to keep the table right, and it gets 431. A string too large for the table is cut down in place, which needs no state. The screen remembers the streams whose bodies hyper still takes, and drops other streams' trailers. Those are at most 4,096, while reset streams have no bound.

**Cost.** An entry in a set for each HTTP/2 request with a body.

**Test.** `a_head_that_is_too_long_to_hold_fails_only_itself_and_keeps_the_table_right` and `trailers_of_a_stream_that_was_reset_long_ago_end_no_connection`.
