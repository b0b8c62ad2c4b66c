# Sixteen aborted fetches still block a JavaScript guest

**Found by** an independent audit of [the fix for dropped requests](abandoned-requests-block-call.md). Each fetch is rejected on time, but its socket stays open, and the next one waits until the deadline.

**Cause.** On an abort, the engine drops its pollable and keeps the response's future. To the host these are 16 requests that the guest may still ask for.

**Open.** We looked at two ways, and built neither.

- Call a request off when its pollable is dropped. Rust guests drop one and subscribe again as a matter of course, so they would lose requests.
  The host would have to know which engine a guest has, and act differently for it.
- Mend it in `guard.js`. JavaScript has no hold on the future, so the guard would have to replace `fetch` with its own client on `wasi:http`.

**Test.** `javascript::known_issue_a_stock_build_keeps_the_fetches_that_were_aborted`, an expected failure.
