# Python's SQLite could not sort more than 2 MB

**Found by** a tester of Python.

**How it showed.** A large `ORDER BY`, `GROUP BY` or `DISTINCT` failed with "disk I/O error".

**Cause.** SQLite spills what passes its cache to a temporary file, and found no folder for that.

**Fix.** It is built to keep such data in memory, where `/tmp` lies too.

**Cost.** A sort counts toward the call's memory.

**Left.** For a database in `/tmp`, one connection's open cursor locks out another, and WAL mode does not open. Both fail aloud.

**Test.** The case `sqlite_sorts_more_than_its_cache_holds` of `like_cpython.py`.
