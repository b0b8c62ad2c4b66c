# A GET from JavaScript left in chunks, and could fail after its server had answered

**Found by** a test of timers that failed now and then on a busy machine, in 0.5.0 too. Load was the first guess, and wrong: the fetch was not late, but had been rejected.
A streaming service started a `fetch` and then used its store. Of 120 such fetches, 4 to 13 got `HttpProtocolError` from a server that answered 200 and closed.

**Cause.** The engine wrote an empty body as it writes any, and awaited that write. The service's own code ran on meanwhile, and blocked in the store.
A body that declares no length and is unfinished after 2 ms leaves in chunks. The server read no body for a GET and closed, so the last chunk was cut.

**Fix.** An empty body is finished before `fetch` returns. Declaring a length of 0 would also stop the chunks, but hold the request back until the service yields.

**Test.** `web::a_request_without_a_body_is_not_chunked_while_its_guest_waits_for_the_store`.
