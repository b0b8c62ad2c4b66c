# `new Error`, `console.log` and `structuredClone` ran the service's own code

**Found by** a tester of the clients, by comparing with Node.

**Cause.** The patch that heads a stack with its message called the getters of a subclass inside `super()`, so one that kept its text said `undefined` for good. That was our own regression. The log ran getters and any iterator, and so emptied a queue. The clone used a subclass's `forEach`, `valueOf` and tag, and took any heir of `Error.prototype` for an error.

**Fix.** The heading reads only values and the engine's own getters. The log shows a getter as `[Getter]`. It and the clone use the built-in methods of the built-in kinds. At first the log then threw for a proxy of a map, which a second tester found.

**Test.** Cases in `guests/web-cases/cases/patches.txt` and `language.txt`, with Node's answers.
