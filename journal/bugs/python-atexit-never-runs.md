# Python's `atexit` hooks never ran

**Found by** a tester.

**How it showed.** A view buffered an event for a hook to write out. Nothing was written, and nothing was said. A lifespan's tasks and the loop's timers ended in the same silence.

**Cause.** A call is like a forked process, but never exited like one.

**Fix.** Each call ends with the hooks, as work after the response. The log names each task and timer that a call leaves undone.

**Not chosen.** Waiting for timers, as for the request's tasks. Libraries set them for caches and idle connections, minutes ahead, so each call would last until its deadline.

**Cost.** See [the trials](../early-work-as-trials.md#what-it-costs).

**Test.** `early_work_is_kept_only_if_no_call_could_tell`.
