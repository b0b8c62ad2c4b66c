# All Python calls got the same temporary names

**Found by** a tester who compared Python with CPython. Another found that such a file could not be opened by its name.

**How it showed.** Three users' reports were all stored as `tmp0.csv`, and two users got the third's.

**Cause.** A stand-in for `tempfile` gave buffers with names from a counter, which was part of the image.

**Fix.** The engine has a `/tmp` in the guest's memory, under the C library. So `tempfile` runs as it is, with random names, and so do `mkstemp`, `TemporaryDirectory` and SQLite's files. The stand-in is gone.

**Trap.** The time of `/tmp` itself never changes. Otherwise each warm-up that made and removed a file would keep the time, and be dropped.

**Cost.** Each write asks the host for the time. A write to `/tmp` used to fail, and now lasts until the call ends.

**Test.** The cases on temporary files in `each_call_acts_as_a_forked_worker_of_cpython_does`.

## A file that was both read and written lost its place

**Found by** a tester of the fix above. After a write in mode `a+`, a seek and a read gave nothing. In mode `w+`, a write after a read could land on earlier data.

**Cause.** The C library keeps an offset, and a stream for reading and one for writing, each of which had a position of its own. Mixed use left them apart.

**Fix.** A descriptor in `/tmp` has one position, which its streams share and `lseek` sets. The library's offset no longer counts.

**Cost.** Each `lseek` makes an `fstat`, inside the guest.

**Test.** The case `temporary_file_has_one_position` of `like_cpython.py`, which compares random steps with CPython's.
