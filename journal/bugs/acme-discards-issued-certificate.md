# A certificate that the authority had signed was thrown away

**Found by** an independent tester of the outside interfaces.

**How it showed.** After one 503 at the download, or a long `Retry-After`, the node made a new order. Three were issued in a minute, and none was stored. An error page was reported only as bad JSON.

**Cause.** Any error ended the attempt.

**Fix.** From the request to sign on, only a refusal or an invalid order ends it. An error that is not JSON is reported with its status and URL.

**Left.** The order lives in one node's memory, for three minutes. A 429 before that step gets our own backoff, and not its `Retry-After`.

**Cost.** The node asks again after at most 20 s, even if it was told to wait longer.

**Test.** `only_the_authoritys_verdict_gives_up_an_order_that_it_may_have_signed`. The error page has only the tester's script.
