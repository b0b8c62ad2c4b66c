# A reset in mid-write looked like a clean end

**Found by** a tester of streams. A guest wrote 512 KiB and read to the end. The server died after 14 kB, and the guest saw no error.

**Cause.** Linux reports a reset once. The node's write took that report, so its read gave 0.

**Fix.** `both_ways` runs the two directions of a connection or a request, and alone gives the download its end. After a failed upload that is the error.

**Tests.** `sockets::a_reset_in_mid_write_is_an_error_to_a_guest_that_reads_and_is_logged_for_one_that_has_returned`.
