# A Python view answered 201, and its rows were gone

**Found by** a tester who compared Python with CPython.

**How it showed.** A view in `transaction.atomic` used a thread pool, whose worker closed its connection, as Django asks of threads. That was the view's connection. Gathered `sync_to_async` calls nested their transactions.

**Cause.** A pool's work ran inline, with a new context and a hidden loop, but with the caller's `threading.local` values.

**Fix.** Each worker has a `PyThreadState` of its own, and so its own locals, context, loop and current task. `get_ident` follows it. The swaps of the context and the loop are gone.
asgiref's thread-sensitive work enters the state of the thread that waits for it, further down the same stack. So does a turn of the loop.

**Traps.** A new state takes a whole stack to begin where it is first used, so it gets the limits of the first one. `RLock` and the locks of imports still see one owner, as a worker could never wait for its caller.

**Not chosen.** A `threading.local` of our own in Python. It would be slower on each access, and leave the rest of a thread's state to be swapped by hand.

**Cost.** See [the trials](../early-work-as-trials.md#what-it-costs). As on CPython, a worker no longer sees a connection that top-level code has kept in a local, such as Django's to an in-memory SQLite.

**Test.** The cases on workers in `each_call_acts_as_a_forked_worker_of_cpython_does`, and `python_stores_what_it_commits_and_nothing_else`.
