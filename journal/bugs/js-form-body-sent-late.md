# JavaScript sent a form as it was later

**Found by** an independent audit of clients and connectors. A loop that changed one form and fetched with it sent the last values three times, or freed memory.

**Cause.** The engine reads a `FormData` or `URLSearchParams` body only when it sends it.

**Fix.** `guard.js` copies the form when a request or a response is made.

**Test.** A case of `javascript::torpors_engine_has_none_of_the_faults`, and an expected failure without the guard.
