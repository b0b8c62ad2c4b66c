# A callee's later work ended without a word if its caller had no room for the answer

**Found by** a tester of keys. A callee answered 8 MB to a caller of 4 MiB. None of its five later writes was made, and its log was empty.

**Cause.** A large response counts as given only once it is taken. The caller dropped its request instead, and the holder logs a cut only after a given response.

**Fix.** The caller's host takes and discards such an answer. The callee's host logs the end of any guest that still runs while its complete response waits.
The holder cannot, as it does not know whether that guest has returned.

**Tests.** `after_response::work_goes_on_after_an_answer_that_its_caller_has_no_room_for`, `the_log_tells_of_work_that_ends_because_nobody_takes_its_response`.
