# Python's replaced clocks, queues, files and sockets gave wrong values

**Found by** a tester of the clients.

**Cause.** `monotonic` and `monotonic_ns` each had their own offset, which was our regression. `SimpleQueue` did not wait. A temporary file ignored its suffix, and `truncate` did not lengthen it. The C library traps in `getsockname` after a failed connection, and the finalizer of an unclosed socket calls that.

**Fix.** One offset, Python's own `SimpleQueue`, names and lengths as on a disk, and no such call for a socket that has no peer.

`process_time` counted waits, and now raises, as WASI has no such clock. The read timeout of `requests` covered a whole upload from a generator: the node now starts the first-byte timeout again with each piece. A timer in Python would have covered the whole download in a service that does not stream.

Recursion through C trapped from about 270 levels, which [has its own entry](python-recursion-traps.md). So did an `os.scandir` that top-level code left open, as its handle was the build's. An [open file is now only memory](../python-files.md).

**Test.** More checks in `packages_find_what_a_forking_server_gives_them`.
