# The export ignored a dated `Retry-After`, and a receiver's reason for a rejection

**Found by** an independent tester of the outside interfaces.

**How it showed.** Five more requests came within 12 s of a wait of 20. Rejected spans were counted, with no line in the log.

**Cause.** Only a number was parsed, and only the count was read.

**Fix.** Both are read.

**Cost.** None.

**Test.** `a_receiver_may_ask_for_a_wait_in_either_form`, `the_log_says_why_a_receiver_has_rejected_spans`.
