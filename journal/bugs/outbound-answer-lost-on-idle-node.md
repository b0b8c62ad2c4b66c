# An idle node lost the answer to a large request

**Found by** an independent audit of bounds. On a node of 1 GiB, a request of 12 MiB with an answer of 12 MiB always lost the answer, after the server had acted.

**Cause.** The request kept its claim on the pool of outbound bytes until its answer was whole, and the pool has no room for two such bodies.

**Fix.** The claim is tied to the request's bytes, and ends when they are written. The core's copy already counts toward the guest's memory. It costs nothing.

**Test.** `uploads::a_large_request_leaves_its_room_to_a_large_answer`.
