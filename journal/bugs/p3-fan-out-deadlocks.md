# A WASI 0.3 guest that fetched much at once, and stored the answers, hung

**Found by** an independent audit of the core. With 100 fetches at once, each followed by a write, the call always ran into its deadline.

**Cause.** A guest's host calls queue for 16 permits, in order. A write blocks the store's event loop. The permits that came free went to requests ahead of it, which only that loop polled, so they were never used or returned.

**Fix.** A 0.3 request has [a task of its own](p3-callee-success-becomes-lease-lost.md).

**Not taken.** A permit of their own for key-value calls. The host's queue to its node is in order too, and the other bug would have stayed.

**Test.** `together::a_write_gets_its_turn_behind_requests_that_wait_for_theirs`.
