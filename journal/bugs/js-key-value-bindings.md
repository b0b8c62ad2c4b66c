# JavaScript's bindings store a string as nothing, and cannot count down

**Found by** an independent tester of clients and connectors. `bucket.set(key, "text")` succeeded and stored an empty value. A negative `increment` trapped.

**Cause.** The bindings that `componentize-js` generates take a value with no length in bytes for an empty list, and refuse a negative 64-bit argument.

**Open.** The host gets a well-formed write of no bytes, which a guest may mean. `guard.js` cannot import these interfaces, since a project whose world lacks them would no longer build, and it cannot replace another module's imports.
A module that wraps them would be a new library for users to call, and would help only those who do.

**Test.** `javascript::known_issue_the_engines_bindings_mishandle_text_and_negative_numbers`, an expected failure.
