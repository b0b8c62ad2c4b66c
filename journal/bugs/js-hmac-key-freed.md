# A JavaScript HMAC key was freed memory

**Found by** an independent tester of clients and connectors. A key imported as a JWK signed wrongly, and two services with different secrets accepted each other's signatures. A raw key went wrong after a garbage collection.

**Cause.** The engine's key only points to the bytes that it was made from. Those of a JWK are freed at once. No host can see this, and there is no newer engine.

**Fix.** `guard.js` lets the engine check the arguments, and then imports the key again from a buffer that is too large to be moved and lives as long as the key.

**Cost.** 4 KiB for each key. The bare engine is as it was.

**Left.** The import of an RSA or ECDSA key traps inside the engine. That is a failure and no wrong answer. We did not trace it, and the guard would have to bring its own cryptography.

**Tests.** A case of `javascript::the_guard_of_new_projects_mends_what_no_host_can_see`, and an expected failure without the guard. `known_issue_the_engine_cannot_import_a_public_key_or_clone_a_response`, which also shows that a `Response` has no `clone`.
