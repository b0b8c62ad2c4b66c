# A chunked upload reached a WSGI app as an empty body

**Found by** a tester who compared Python with CPython.

**How it showed.** Bottle answered 200 and stored 0 of 50,000 bytes.

**Cause.** By PEP 3333 an app reads `CONTENT_LENGTH` bytes, and a streamed body had none.

**Fix.** Such a body is read whole and given its length. Flask, which reads to the end, and an app that sets `stream_uploads` still get it as it comes.

**Tried, and wrong guesses.** Passing on `Transfer-Encoding` makes Bottle decode the body again, and Django ignores it. A length that is worked out on demand needs a subclass of `dict` or `str`, which WebOb refuses and Werkzeug misreads.

**Cost.** For other apps, such an upload must fit in the call's memory.

**Test.** `packages_find_what_a_forking_server_gives_them`.
