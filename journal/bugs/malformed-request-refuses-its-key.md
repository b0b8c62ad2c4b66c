# A request that could not be parsed was told `refusal`, though it had a key

**Found by** an independent audit of the clients.

**How it showed.** A raw quote in the query, or over 1,024 headers, got the final outcome `refusal`. The same key got `success` before or after.

**Cause.** Hyper gives no head when it rejects one, so the answer was made for an empty head, which has no key.

**Fix.** Such an answer is always `undecided`. Looking for the key in the raw bytes cannot work: hyper may reject a request line before the headers have arrived.

**Cost.** A malformed request without a key is `undecided` too. Its status, code and `executed: no` are as they were.

**Test.** `bad_input::a_head_that_cannot_be_read_decides_nothing_for_its_key`.
