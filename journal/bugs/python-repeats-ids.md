# All Python calls within a second made the same `ObjectId`

**Found by** a tester who compared Python with CPython.

**How it showed.** 60 calls made one or two IDs, so their rows replaced each other.

**Cause.** Packages renew their state after a fork. Each call had the build's process ID, and `os.register_at_fork` was missing. A copy of an unseeded generator passed for a seeded one.

**Fix.** Each call has a random process ID, and starts with the hooks. Such a copy is seeded anew. The monotonic clock goes on from the build's last reading.

**Tried, and wrong guesses.** The library's own modules must not see `register_at_fork`: their hooks need a method of locks that this interpreter lacks.

**Cost.** One more call to the host.

**Test.** `packages_find_what_a_forking_server_gives_them`.
