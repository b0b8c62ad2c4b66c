# JavaScript failed on text as people save it, and on a replaced body

**Found by** an independent tester of clients and connectors, who compared 180 snippets with another JavaScript runtime.

**How it showed.** `text()` kept a byte order mark, and `blob.slice(1, Infinity)` was empty, both silently. `json()` threw on that mark, `text()` on Latin-1, and `for await` on any stream.
`new Response(text, ownResponse)` and `fetch(ownRequest, { body })` trapped.

**Cause.** All are the engine's. The traps come from the `Content-Length` that it puts among a message's own headers, which are then copied to another body.

**Fix.** `guard.js` decodes with `TextDecoder`, which is right, clamps the bounds and adds the iterator. Beside a body whose length the engine knows, it drops the length from copied headers.

**What is left.** A stream keeps a copied length, and the call fails with a `detail` that names it. The guard cannot tell that length from a fetched answer's, to which the host holds a proxied body.
`javascript::known_issue_a_stream_gets_the_length_of_the_body_that_it_replaces` is expected to fail.

**Test.** Six cases of `javascript::the_guard_of_new_projects_mends_what_no_host_can_see`, each an expected failure without the guard.
