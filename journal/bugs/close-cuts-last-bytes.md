# A close cut the last bytes of a slow client

**Found by** an independent tester of the listeners. An HTTP/2 client at 5 kB/s got 71,339 of 90,000 bytes.

**Cause.** A connection counted as idle once the kernel had its last answer. After a close the kernel sends on, but the client's next `WINDOW_UPDATE` draws a reset, which discards the rest. The first fix covered only connections that give way to a tenant's visitors. A crowded listener, a stop, a switch and the end of lingering all did the same.

**Fix.** Each of those asks the kernel first (`edge/delivery.rs`). A connection whose answer has not arrived is a transfer like any other: it has its 60 s, and a crowded listener closes idle ones before it. The answer is kept until the next request, so that nothing waits for a client that is gone to take its GOAWAY.

**Cost.** A stop or a switch can wait longer, within its own limit.

**Test.** `edge::tests::last_bytes`, with a test for each of the four.
