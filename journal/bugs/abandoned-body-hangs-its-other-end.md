# A body whose other end had gone hung its guest

**Found by** testers of streams and of clients. A guest waited until its deadline when it read its request after its response, wrote to a denied or dropped request, or wrote to a callee that had dropped the body and streamed its answer.

**Cause.** In each case nobody told the end that was left.

**Fix.** A complete response resets the request, and a read that meets this is logged. A guard closes an upload however its request ends. A dropped request is discarded once its response has begun.

**Not taken.** Holding a response until its request has arrived would deadlock with a client that waits for the answer first.

**Tests.** `early_answers::a_guest_that_reads_its_request_after_its_response_gets_an_error_and_a_line`, `a_callee_that_streams_its_answer_and_drops_its_request_lets_its_caller_finish_writing`, `relays::a_write_to_a_request_that_is_denied_ends`.
