# JavaScript read a compressed answer as text

**Found by** an independent tester of clients and connectors, who tried the fix in [js-ordinary-bodies-fail](js-ordinary-bodies-fail.md).

**How it showed.** A guest passed on a browser's `Accept-Encoding`, read the answer with `text()`, and answered 200 with garbage.

**Cause.** The engine's `fetch` undoes no `Content-Encoding`. Its `text()` threw on such bytes, and that fix had made it replace them.

**Fix.** In `guard.js`, a response's `text()` and `json()` undo `gzip` and `deflate`, and throw for `br`, `zstd` and `compress`.

**First attempt.** It went by the header alone. Another independent tester showed that this broke a response that the guest made from unpacked text and the server's headers. Such a response is now unpacked only if it is no UTF-8.

**Passed over.** Decoding `body`, `arrayBuffer()` and `blob()` too, as other runtimes do. Guests that pass those on with their headers, or unpack them, are right today and would break.
So a proxy that drops `Content-Encoding` and keeps the bytes, as Hono's `proxy()` does, is still wrong for a server that compresses unasked. `known_issue_the_engine_does_not_unpack_an_answers_bytes` is expected to fail.

**Cost.** None for an answer that is not compressed.

**Test.** The case "a compressed answer is read as text" of `javascript::the_guard_of_new_projects_mends_what_no_host_can_see`.
