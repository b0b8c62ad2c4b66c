# What a Python build did early lived on in every call

**Found by** testers who compared images with CPython and Node.

| How it showed | Cause |
|---|---|
| A warm-up's `call_later` wrote made-up data in real calls | Its tasks were cancelled, but not the loop's timers. |
| Every call started from an app that had been shut down | A warm-up ran the whole lifespan. |
| A rate limiter refused all calls | The monotonic clock did not ask the host, which so never saw that a warm-up kept it. |
| Django credited each payment twice | `views.py` had failed halfway through its import, and each call imported it again on top. |
| Prices lacked their tax | `views.py` had caught the refusal of the network, and the build cleared the list of refusals unread. |
| No warning of a kept time in `views.py` | The watch had ended before the routes were loaded. |
| No warning at all, in either language, if top-level code needed a setting | A node threw away the log of its preparation. |

**Fix.** [All early work is a trial](../early-work-as-trials.md), which has the options and the cost. The watch lasts until the setup has ended. Top-level code that catches a refusal cannot be dropped, so it gets a warning with its line.
A node's warnings come back in the header `Torpor-Warning`, with secrets hidden. That is a new interface: a change's acknowledgment is stored and replayed, so it could not hold them.

**Test.** `early_work_is_kept_only_if_no_call_could_tell`, and `first_visit` and `context_starts_empty` in `each_call_acts_as_a_forked_worker_of_cpython_does`.

## A warm-up filled a cache before the lifespan had loaded its data

**Found by** a tester of the fix above. A cached dependency of FastAPI ran for a warm-up's invalid request, and kept an empty blocklist for every call.

**Cause.** A warm-up runs no lifespan, and was kept if it answered as its rehearsal did. A refusal is the same whatever the state.

**Fix.** The rehearsal watches the project's own functions. If the startup runs one and the request does too, the warm-up is dropped with a warning that names both.

**Cost.** Such an app's calls are cold, even where the warm-up was harmless.

**Left.** Only the answers are compared if the startup is all a package's, or is written inside the ASGI callable itself, which we cannot tell from middleware.

**Test.** `early_work_is_kept_only_if_no_call_could_tell`.
