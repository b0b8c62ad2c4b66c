# Python's `RLock` lets several workers in at once

**Found by** a tester of Python. **It is open.**

**How it showed.** Four workers each took one `RLock`, and called `async_to_sync` while they held it. Three updates of four were lost.

**Cause.** Workers take turns on one thread, and the interpreter's `RLock` sees only that.

**Why it is open.** No fix was built. `threading._PyRLock` would tell the workers apart, but could only raise. It would then also raise where a caller submits work while it holds a lock that the work needs, as a logging handler may, which is right on CPython. A fix must raise only while the holder waits for the loop.

**Test.** `known_issue_a_worker_gets_an_rlock_that_its_caller_holds`, which is expected to fail.
