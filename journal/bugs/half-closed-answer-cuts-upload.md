# A 2xx that ended by a half-close cut a streamed upload

**Found by** a tester of the fixes for uploads. The server answered with no length, shut its sending side and read on. The guest got an error, or its log had a line.

**Cause.** Hyper ends a connection at the end of its input, and drops the unwritten body. An answer with a length and a half-close did the same.

**Fix.** `outbound/written.rs` holds that end back while an accepted request is being written. It reads the status's first digit itself: hyper reads the head and the end in one poll, before the request's task could say what the status was.

**What would not do.** Holding the end until the upload is over. A half-close looks like a close until the next write, so a guest that waits for the answer with its upload open would never hear that its server is gone. So the end passes after 1 s without a write.

Three more ways were judged by reading, and not built. TCP's keep-alive is answered for a closed socket too, for a minute. A leading zero in the next chunk's size would be a write,
but a lenient server could take it for the last chunk of a cut upload. Failing only the answer keeps nothing, as a cell ends an upload with its answer.
What is left is a frame that tells the cell of the end, so that it fails only a guest which is waiting for the answer.

We first took `100 Continue` for an acceptance. A tester showed that this lost the 413 after it.

**Cost.** Such a guest learns of a clean close 1 s later. One that pauses for longer has its upload cut, with an error.

**Test.** `early_answers::a_server_that_accepts_an_upload_and_shuts_its_own_side_gets_all_of_it`, which failed without the fix.
`known_issue_a_pause_after_a_half_close_cuts_an_upload_and_only_the_log_tells` is expected to fail.
