# After a refused connection, Python sent an upload without its start

**Found by** a tester who compared Python with CPython.

**How it showed.** `requests` retried a generator's upload while its server restarted. The server confirmed an empty body. httpx did the same, also after an error of the body's own source, and its retries had no pauses.

**Cause.** CPython's clients connect before they take anything from a body. The node takes the start of the body first.

**Fix.** After a try that has sent nothing, a file is wound back, and what was taken from a stream comes first in its next request. That goes by the app's own object, so an app's own retry or second server gets it whole too.
Beyond 4 MiB, which only a service that does not stream can reach, the next request raises. An error of the source is never taken for the network's.

**Not chosen.** Letting the guest wait until the node has connected. `wasi:http` has no such event, and the request of a service that does not stream leaves only once it is whole.

**Left.** An app that reads such a stream itself after the failure, or wraps it anew, misses what was taken.

**Cost.** An upload from a stream holds its first 4 MiB until it is answered.

**Test.** The cases on uploads in `each_call_acts_as_a_forked_worker_of_cpython_does`.

## An async file that the app wound back had its start twice

**Found by** a tester of the fix above. Anything with `__aiter__` counted as a stream, so what the failed try had taken was sent before the rewound file.

**Fix.** An async source with `seek` and `tell` is wound back as a plain file is, and nothing of it is kept.

**Left.** A source with no `tell`, which the app resets by other means, still gets its start twice.

**Test.** The case `refused_async_file_may_be_wound_back` of `like_cpython.py`.
