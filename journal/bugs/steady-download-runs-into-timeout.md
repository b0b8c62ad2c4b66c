# A client that read slowly but steadily was cut off

**Found by** a tester of streams. At 30 kB/s and a `timeout` of 3 s, a download ended after 165 kB.

**Cause.** Only a frame renews the timeout, and credit is due only after a quarter of a window.

**Fix.** While the edge has unread pieces and its client takes bytes, it sends an empty credit, at most five times a second.

**Tests.** `streams::a_client_that_reads_less_than_a_piece_in_each_timeout_is_not_cut_off`.
