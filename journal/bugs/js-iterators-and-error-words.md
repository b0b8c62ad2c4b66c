# Iterators of queries ended early, and packages never retried a `fetch`

**Found by** a tester of the clients.

**Cause.** Those iterators were generators, which a `break` closes. ky and p-retry know a network's error by Node's exact words.

**Fix.** The iterators have only `next`. The errors say `fetch failed` and `terminated`, with the detail as their `cause`.

**Open.** Twelve powers of two print with one more digit than in Node. They read back as the same number.

**Test.** Cases in `guests/web-cases/cases/urls.txt` and `fetch.txt`.
