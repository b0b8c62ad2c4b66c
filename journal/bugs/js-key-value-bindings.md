# JavaScript's bindings store a string as nothing, and cannot count down

**Found by** an independent audit of clients and connectors. `bucket.set(key, "text")` succeeded and stored an empty value. A negative `increment` trapped.

**Cause.** The bindings that `componentize-js` generates take a value with no length in bytes for an empty list, and refuse a negative 64-bit argument.

**Wrong guess.** We first left this open. The host gets a well-formed write of no bytes, and `guard.js` cannot replace another module's imports. But the build can.

**Fix.** `build.js` edits the generated bindings (`guard/bindings.js`). A string is stored as UTF-8, and other values throw. Reading the rest of that code showed more of the kind:

- `deleteMany(bucket, "key")` deleted the keys `k`, `e` and `y`, and `setMany` of a `Map` did nothing;
- a number beyond 64 bits wrapped around;
- a `cas` that was used up kept its handle, which could then name another;
- a key lost a leading U+FEFF;
- bytes and errors came from another realm, and so failed `instanceof`.

**Cost.** The edits depend on the text that one pinned version generates. A version that changes it fails the test.

**Test.** `STORING` in `web::javascript_answers_as_node_does_or_throws`.
