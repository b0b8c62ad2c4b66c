# Python's database drivers committed what the app had called off

**Found by** testers who compared Python with CPython.

| How it showed | Cause | Fix |
|---|---|---|
| A rollback undid nothing | A deferred `create_all()` borrowed the view's connection, and left its own isolation level on it. The app's listeners saw the request's context, and could make the tables in a tenant's schema. | It takes a connection from the pool, and gives it back, before the app gets one. It runs in the context of top-level code, on a thread state of its own. |
| A statement that had timed out went on, and committed. psycopg before 3.3.10 could not connect at all. | While a connection is being made, WASI's C library gives `EINPROGRESS` as `SO_ERROR`, which libpq takes for a failure. | `getsockopt`, `getsockname`, `send` and `recv` act as on Linux then. That replaced a `getsockname` in Python. libpq ignores `tcp_user_timeout`, as it does other options. |
| psycopg2's `copy_from` committed a part | It took any false result of `read` for the end. | Only an empty text or buffer ends it, and any other type fails it. |

**Not chosen.** Having libpq wait until its socket is writable. That would block the event loop, and pass the driver's own timeout.

**Cost.** An engine with no pool and a deferred `create_all()` connects once more in each call.

**Test.** `python_stores_what_it_commits_and_nothing_else` and `psycopg2_gives_the_values_and_errors_of_its_native_code`.
