# An upload that JavaScript had aborted arrived as whole

**Found by** an independent tester of clients and connectors, who tried the fix in [js-ordinary-bodies-fail](js-ordinary-bodies-fail.md).

**How it showed.** A guest aborted a streamed upload, got `AbortError`, and closed its writer in `finally`. The server then got a complete request with half the body.

**Cause.** The engine ignores an upload's signal. That fix only rejected the promise, in the wrong belief that a request which goes on is harmless.

**Fix.** At the abort, `guard.js` cancels the source and never ends the stream that the engine reads. The node sends no byte of a body before its end. This holds for a `Request` that was made with a stream too.

**Passed over.** Failing that stream, which fails the whole call.

**Cost.** None. An upload that had ended before the abort may still arrive, whole, as anywhere.

**Test.** The case "an aborted upload is sent as whole" of `javascript::the_guard_of_new_projects_mends_what_no_host_can_see`.
