# The lock of a rotation outlived its holder

**Found by** a test of rotation that failed once: "another rotation, or an invitation, is running".

**Cause, by reading.** The lock was freed by closing its file. A child that another thread is starting has a copy of that file until it executes its program, and so holds the lock.

**Fix.** The lock is released explicitly, as the store's is.

**Test.** `a_lock_ends_with_its_holder_though_a_child_has_its_file` in the server.
