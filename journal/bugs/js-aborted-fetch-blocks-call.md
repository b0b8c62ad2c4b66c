# Sixteen aborted fetches still block a JavaScript guest

**Found by** an independent tester of [the fix for dropped requests](abandoned-requests-block-call.md). Each fetch is rejected on time, but its socket stays open, and the next one waits until the deadline.

**Cause.** The host hears of no drop. Presumably the engine keeps the response's future after an abort. We have not read its source.

**Open.** To the host these are 16 requests that the guest still waits for. Nothing has been tried.

**Test.** `javascript::known_issue_the_engine_keeps_the_fetches_that_were_aborted`, an expected failure.
