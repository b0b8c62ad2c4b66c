# A guest wrote on after its stream had been broken

**Found by** a tester, with no fault. A streaming guest sent a 404 with a left-over `Content-Length`, waited, ended the empty body, and worked on. Its client saw a failure, and it made 30 more writes.

**Cause.** The cell host allows an empty error with any length. The edge's reader does not, and failed the stream by itself. The edge took each failure for the core's, and so did not hang up.

**Fix.** A head from status 300 up that declares a length stays until its first byte, so the call succeeds as it does without the wait. The edge hangs up on every stream that has not succeeded.

The first fix dropped the length from such a head. That made the framing depend on timing.

**Test.** `given_up::an_empty_error_with_a_left_over_length_is_no_failure_after_a_wait`.
