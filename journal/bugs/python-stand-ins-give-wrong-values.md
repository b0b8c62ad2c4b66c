# Python's replaced clocks, queues, files and sockets gave wrong values

**Found by** a tester of the clients.

**Cause.** `monotonic` and `monotonic_ns` each had their own offset, which was our regression. `SimpleQueue` did not wait. A temporary file ignored its suffix, and `truncate` did not lengthen it. The C library traps in `getsockname` after a failed connection, and the finalizer of an unclosed socket calls that.

**Fix.** One offset, Python's own `SimpleQueue`, names and lengths as on a disk, and no such call for a socket that has no peer.

**Open.** `process_time` counts waits. The read timeout of `requests` covers a whole upload from a generator. Recursion through C traps from about 270 levels, before Python's own limit.

**Test.** More checks in `packages_find_what_a_forking_server_gives_them`.
