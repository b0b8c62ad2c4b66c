# A JavaScript HMAC key was freed memory

**Found by** an independent audit of clients and connectors. A key imported as a JWK signed wrongly, and two services with different secrets accepted each other's signatures. A raw key went wrong after a garbage collection.

**Cause.** The engine's key only points to the bytes that it was made from. Those of a JWK are freed at once. No host can see this, and there is no newer engine.

**Fix.** `guard.js` lets the engine check the arguments, and then imports the key again from a buffer that is too large to be moved and lives as long as the key.

**Cost.** 4 KiB for each key. The bare engine is as it was.

**Left.** The import of an RSA or ECDSA key traps inside the engine, in each of the formats that we tried. The guard would have to bring its own cryptography, so it throws instead.

**Tests.** A case of `javascript::torpors_engine_has_none_of_the_faults`, an expected failure without the guard, and `guests/web-cases/cases/crypto.txt`.
