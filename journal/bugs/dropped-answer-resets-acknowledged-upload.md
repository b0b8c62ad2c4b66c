# A dropped 2xx resets an upload that the server has not yet read

**Found by** a tester of the fixes for uploads. A server that wrote progress as it read got a failed write after 12 of 40 KB, as the guest had dropped the answer.

**Cause.** The server's machine had acknowledged all bytes before the head came, so the node closed the connection at once.

**Not fixed: a limit.** No client can see whether a server's program has read what its kernel has. Closing gently after every upload was tried first, and a tester showed its harm: a guest that cancels a long answer to a POST no longer stops its server. Any other HTTP client hangs up in the same way. The bytes do reach the server's machine.

**Tests.** `known_issue_a_dropped_answer_resets_a_server_whose_kernel_has_the_whole_upload` and `known_issue_a_server_that_replies_over_16_mib_to_a_closed_socket_is_reset`, both expected to fail.
