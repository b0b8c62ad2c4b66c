# A JavaScript upload is cut after an early 2xx

**Found by** a tester of the fixes for uploads. A streaming guest awaited a `fetch` of 6 MB, got the 200 and returned. The server got half, and the log was empty.

**Cause.** Nothing keeps the engine running for the body that `fetch.ts` is still writing.

**Open.** The log now says so. Keeping the engine running was not tried. Reading the answer to its end avoids the cut.

**Test.** `early_answers::known_issue_javascript_returns_before_its_upload_is_written_and_only_the_log_tells`.
