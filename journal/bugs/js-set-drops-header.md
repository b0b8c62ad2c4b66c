# `Headers.set` removed the header

**Found by** an independent audit of clients and connectors, which compared random sequences of calls with another JavaScript runtime.

**Cause.** The engine's `set` mishandles a name whose values are not neighbours. That of `FormData` leaves the later values in place, and loses a file's name, as an audit of this fix found.

**Fix.** `guard.js` deletes a header before it sets it, and sets a field by appending it and moving it.

**Test.** A case of `javascript::torpors_engine_has_none_of_the_faults`, and an expected failure without the guard.
