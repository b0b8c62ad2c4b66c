# A message's blob had no type

**Found by** an independent audit of clients and connectors.

**How it showed.** `new Response(await request.blob())` had no `Content-Type`.

**Cause.** The engine's `blob()` does not read that header.

**Fix.** `guard.js` makes the blob itself. It costs one more copy of the body.

**What that broke.** A blob's type is in lower case, so a form's boundary no longer matched, and another independent audit got an empty form. `formData()` now throws if it finds no boundary, which `reads_forms` tests.

**Test.** The case "a message's blob has no type" of `javascript::torpors_engine_has_none_of_the_faults`.
