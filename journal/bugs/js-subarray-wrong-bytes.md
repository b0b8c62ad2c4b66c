# JavaScript sent the wrong bytes for a view of a buffer

**Found by** an independent audit of guests. A response's chunk `bytes.subarray(7)` gave the start of the buffer: the bytes that the guest had cut off.

**Cause.** The engine of componentize-js 0.23.0 ignores a chunk's offset. The host gets bytes, and cannot know that they are the wrong ones.

**Fix.** New projects and the example import `guard.js`, which passes every stream that becomes a body through one that copies each chunk. That costs a copy.

**What is left.** A project without `guard.js` has the bug, until the engine is mended.

**Tests.** `javascript::torpors_engine_has_none_of_the_faults`, and the same cases as expected failures on the bare engine.
