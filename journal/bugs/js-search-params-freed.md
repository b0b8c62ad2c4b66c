# A URL's `searchParams` read freed memory

**Found by** an independent audit of clients and connectors. After a garbage collection, `new URL(request.url).searchParams` gave null, or another URL's value, in a call that ended with 200.

**Cause.** The engine frees what the two objects share when the URL is collected. It also forgets a signal from `AbortSignal.any`, with its listeners.

**Fix.** `guard.js` keeps a URL for as long as its parameters live. It builds a combined signal from listeners on the sources.

**Wrong guess.** That keeping the engine's combined signal alive would do. Its listener still was not called after a collection.

**Tests.** Two cases of `javascript::torpors_engine_has_none_of_the_faults`, and an expected failure without the guard.
