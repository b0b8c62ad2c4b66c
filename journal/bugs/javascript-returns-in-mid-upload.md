# A JavaScript upload was cut after an early 2xx

**Found by** a tester of the fixes for uploads. A streaming guest awaited a `fetch` of 6 MB, got the 200 and returned. The server got half, and the log was empty.

**Cause.** Nothing kept the engine running for the body that `fetch.ts` was still writing.

**Fix.** The event loop goes on for an upload that has had a 2xx, as long as a timer or a request could still feed it. A stream that nothing can feed is cut, with a line in the log.

**Cost.** A service that leaves such a stream open beside a timer keeps its cell until that timer, or its deadline.

**Test.** `early_answers::javascript_finishes_an_accepted_upload_after_it_has_answered`, which failed without the fix.
