# JavaScript sent half an upload as a whole one

**Found by** an independent audit of guests. An upload's stream gave bytes and then a string. `fetch` was rejected, yet the server got a well-formed request with the first part.

**Cause.** The engine finishes the body and prints nothing, so the host sees a good upload.

**Fix.** `guard.js` makes the stream throw at such a chunk. The engine then warns, and the host sends nothing.

**What is left.** A project without `guard.js` has the bug, until the engine is mended.

**Tests.** `javascript::torpors_engine_has_none_of_the_faults`, and the same cases as expected failures on the bare engine.
