# JavaScript failed on text as people save it, and on a replaced body

**Found by** an independent audit of clients and connectors, which compared 180 snippets with another JavaScript runtime.

**How it showed.** `text()` kept a byte order mark, and `blob.slice(1, Infinity)` was empty, both silently. `json()` threw on that mark, `text()` on Latin-1, and `for await` on any stream.
`new Response(text, ownResponse)` and `fetch(ownRequest, { body })` trapped.

**Cause.** All are the engine's. The traps come from the `Content-Length` that it puts among a message's own headers, which are then copied to another body.

**Fix.** `guard.js` decodes with `TextDecoder`, which is right, clamps the bounds and adds the iterator. It takes the length from each message that the guest makes with a fixed body.

**First attempt.** It dropped the length only where a `Headers` was given beside a new body. An independent audit of that fix showed that Hono copies headers one by one, so any error after `next()` still trapped.
That audit also found that a `fetch` with a body ignores its signal. The guard now rejects its promise, and [stops the upload](js-aborted-upload-arrives-whole.md).
The next audit saw that an empty buffer lost a length that was stated for a `HEAD`, which `torpors_engine_spoils_no_clone_pipe_length_or_proxy` now tests.

**Cost.** `text()` leaves more garbage: a call that reads pages of 1 MB fits 50 in the default limit, and no longer 80. Freeing each buffer at once made that 60, and was left out.
Hono's answers to `HEAD` have no `Content-Length`.

**Later.** The engine ended the call if a body was cancelled while its end was being read, as by a `break` from a piped one. A message's `body` is now a stream of the guard's,
which passes a cancel on only after the read.

**Test.** Eight cases of `javascript::torpors_engine_has_none_of_the_faults`, each an expected failure without the guard.
