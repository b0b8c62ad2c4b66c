# JavaScript could not clone or copy a request

**Found by** an independent audit, from a caveat in this journal. `request.clone()` threw once the headers had been read, and `new Request(request)` trapped.

**Cause.** Both are faults of the engine with incoming requests, and show under other hosts too.

**Fix.** `guard.js` gives the handler a request that is built anew, around the same body.

**What is left.** A project without `guard.js` has the bug, until the engine is mended.

**Tests.** `javascript::torpors_engine_has_none_of_the_faults`, and the same cases as expected failures on the bare engine.
