# Iterators of queries ended early, and packages never retried a `fetch`

**Found by** a tester of the clients.

**Cause.** Those iterators were generators, which a `break` closes. ky and p-retry know a network's error by Node's exact words.

**Fix.** The iterators have only `next`. The errors say `fetch failed` and `terminated`, with the detail as their `cause`.

Twelve powers of two also printed with one more digit than in Node. `14-digits.patch` has mended that.

**Test.** Cases in `guests/web-cases/cases/urls.txt` and `fetch.txt`.
