# The JavaScript guard broke `fetch(url, request)`, and sent used streams

**Found by** an independent audit of the guard, before it was released. A request as options threw for every POST. A stream that had been read in part was sent as a whole body, where the bare engine throws.

**Cause.** The guard made the options the prototype of a copy, so a request's getters ran on the wrong object. And it gave the engine a fresh stream, which hid the state of the real one.

**Fix.** A proxy reads the options themselves. A stream that was ever touched is first shown to the engine, which throws if it is used.

**Not taken.** Showing it every stream. As we recall, the engine lets a body that is piped through an identity transform skip straight to the first message that owns the stream.

**Test.** `javascript::javascript_gives_a_whole_body_or_a_failure` (`forwards`, `gives-a-used-stream`).
