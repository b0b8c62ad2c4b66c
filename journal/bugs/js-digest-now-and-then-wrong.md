# One JavaScript digest in 20,000 was wrong

**Found by** an independent audit of clients and connectors.

**Cause.** A small typed array has its bytes inside the object. The engine takes their address, and a collection can move them before they are read.

**Fix.** `guard.js` asks each array that is given to `digest`, `sign` or `verify` for its buffer first, which takes the bytes out of the object.

**Test.** `javascript::a_digest_is_the_same_whenever_garbage_is_collected`. Without the fix it saw five different digests of one array.
