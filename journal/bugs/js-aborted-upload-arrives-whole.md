# An upload that JavaScript had aborted arrived as whole

**Found by** an independent audit of clients and connectors, which tried the fix in [js-ordinary-bodies-fail](js-ordinary-bodies-fail.md).

**How it showed.** A guest aborted a streamed upload, got `AbortError`, and closed its writer in `finally`. The server then got a complete request with half the body.

**Cause.** The engine ignores an upload's signal. That fix only rejected the promise, in the wrong belief that a request which goes on is harmless.

**Fix.** `guard.js` gives each `fetch` of a stream its own gate, which never ends after the abort. The node sends no byte of a body before its end. The source is read out, and cancelled after 16 MiB.

**First attempt.** It stopped and cancelled the source itself. Another independent audit showed that this froze a clone that was kept for a retry, missed the upload of a clone, and met the engine's trap on cancelling a piped body.

**Passed over.** Failing that stream, which fails the whole call.

**Cost.** One more stream in each such upload. An upload that had ended before the abort may still arrive, whole, as anywhere.

**Test.** The case "an aborted upload is sent as whole" of `javascript::torpors_engine_has_none_of_the_faults`, and `torpors_engine_spoils_no_clone_pipe_length_or_proxy`.
