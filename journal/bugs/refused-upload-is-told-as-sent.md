# An upload that a streamed 413 ended was reported as transmitted

**Found by** a tester of clients.

**Cause.** The future of `request.new` was settled at the answer's head, while the upload was under way.

**Fix.** Both runtimes settle it by `Stream::transmission`, which also decides what is logged.

**Tests.** `early_answers::the_maker_of_a_request_learns_whether_its_upload_outlasted_a_streamed_answer`.
