# A slow, steady download lost its end

**Found by** an independent tester of clients. At 5 kB/s, a file of 600 kB ended after 400 kB, and was recorded as a success.

**Cause.** Hyper holds up to 512 KiB of an HTTP/1.1 stream after its call has succeeded. The client had 60 s for that, whether it read or not.

**Fix.** The 60 s count from the last bytes that it took, for up to 15 minutes.

**Test.** `the_rest_of_a_stream_waits_for_a_client_that_reads_on_but_not_for_ever`.
