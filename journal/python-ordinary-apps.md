# What ordinary Python apps do as they are imported

**The problem.** Django, Flask and FastAPI ran, but the usual Flask app with SQLAlchemy did not. It requires `psycopg2`, and calls `db.create_all()` at the top level, which has no network.
A tester had also found local time, `os.access` and two decisions of the build to be wrong. All times are from a busy machine and a development build.

## `create_all()`

| Option | Why not, or why |
|---|---|
| A network for top-level code | It would cover migrations and first rows too. But the process that prepares is sandboxed and has no sockets, a pool's connections would be dead in the image, and a lost image is made again at any time. |
| Importing the app in each call | `drop_all()`, or an `INSERT` with no check, would then run for each request. |
| **Putting it off until a call first connects** | It only adds what is missing, so it can be late and repeated. |

The first version simply ran `create_all` in each call. Under the profiler that took 49 of a call's 155 ms, for two tables, as SQLAlchemy compiles and sends a query for each.
Now top-level code writes one query of `to_regclass`, and the rest runs only if that finds a table missing, under an advisory lock. The same call then took 90 ms.
It is not put off where late and repeated would differ from once: with `checkfirst=False`, or with the app's own hooks on the `MetaData`. Those fail the deploy, as all other use of the network does.

## psycopg2

| Option | Why not, or why |
|---|---|
| Linking its C | It is under the LGPL, and would be in every component. |
| Passing psycopg 3 off as it | That binds on the server and adapts types differently, so values would differ with no error. |
| **Its own Python, on a `_psycopg` that we write** | `extras`, `sql`, `pool`, JSON and ranges stay the package's. Escaping stays libpq's. |

We ran the 649 tests of the source package's synchronous modules inside a call, of which 67 skip themselves or are marked slow. 7 call its library through `ctypes`, and 7 need what we lack.
The first run failed 17 others. We mended 5, of which one mattered: WASI reports a reset connection as `EIO`, so libpq left it open and the error was no `OperationalError`.
The rest ask for native pointers, lifetimes, misuse of the classes, or a particular error for text that PostgreSQL never sends.
A comparison with the native code, on 121 pairs of a query and its parameters and on 45 values, differed in the wording of errors and in the largest interval, which overflows there.

The package `psycopg2` has only source, whose metadata needs `pg_config`. uv cannot rename a requirement, so a wheel with no code leads to `psycopg2-binary`.

## Local time

`datetime.now()` is C that calls `localtime_r`, so no Python could mend it. The engine replaces that and `mktime`, on the crate `tz-rs`.
Reading `TZ` at every start would have made each app one that has looked for a setting, whose failed import only warns in a build. So it is read when local time is first needed.
**A wrong guess:** that the crate searches the folders it is given. It does so only on Unix.
And `time.tzname` first came from the present year, as in CPython. That had a harmless warm-up dropped for keeping the time, so it comes from the zone's latest rule.

## The build's two wrong answers

Both came from guessing what the resolver had done. The build now first resolves the requirements without the engine's versions, which takes about a second when they change.
If that has `pydantic-core`, pydantic 1 is ruled out, so `pydantic<2.13` fails and `pydantic<2` still works. It also tells which packages nothing but the project asks for.
`pip freeze` lists `greenlet` and `uvloop` that way, so five such packages still only warn.

## WebSockets

An ASGI socket is a coroutine that lives as long as its connection, and no call does. Handlers beside the app, as JavaScript has, would have had no route, session or database of the framework.
So `torpor.channels.Socket` reads a request's events inside an ordinary view.

## Waiting behind endless code

A preparation asked for eight times its sources, which for Python is more than the compilers' reserve, and only the reserve gives way. It now asks for at most the reserve at first, and for four times as much if it runs out.
A node's first compile of an engine is still a large job, and takes its turn among the others.

That helped only where the reserve was large. A node of 4 GiB had 84 MiB, so the preparation ran out while it read its 65 MiB of sources, and waited after all.
The test had first passed only because its node was sized from four cores of a large machine. It now sets the memory.

| Option | Why not, or why |
|---|---|
| Mapping the sources, in place of copying them twice | Counted from the code, it would still not fit. A preparation has a stack of 32 MiB, and up to four memories of at least 19 MiB each. |
| Letting preparations give way outside the reserve too | A slow one might then never end. |
| Lending the reserve what the other compilers leave | A tenant's endless code could hold that too. |
| **A reserve of an eighth of the node, up to 384 MiB, which borrows what is not set aside** | Other compiles borrow in the same way. It borrows only for a job that would otherwise wait, and no job gets less than before. |

FastAPI with the OpenAI client fits in 384 MiB. A preparation that needs more than the reserve is a large job, and takes its turn.

## Beside CPython

`torpor-bench apps --services 60 --cpython PYTHON`, three times, on one core and with a load average of 90 to 130. Torpor is a development build, and each framework has its base. CPython 3.14 runs in gunicorn or uvicorn.

| | Django | On CPython | FastAPI | On CPython |
|---|---|---|---|---|
| The server's start, ms of CPU | | 956, 972, 937 | | 1,255, 1,042, 917 |
| Cold call, ms | 25.2, 14.0, 17.9 | 9.5, 8.8, 8.8 | 20.3, 11.2, 13.4 | 3.1, 2.7, 2.4 |
| Its CPU, ms | 32.6, 20.9, 25.9 | 9.3, 8.8, 8.2 | 29.3, 18.6, 23.6 | 3.1, 2.3, 2.3 |
| Warm CPU, ms | 6.7, 4.9, 5.1 | 2.8, 1.6, 1.5 | 4.5, 1.9, 3.7 | 0.35, 0.37, 0.27 |
| At rest, MB | 1.35 of disk | 70 of memory | 1.13 of disk | 53 of memory |

## What a second reader found

| Find | State |
|---|---|
| psycopg 3 took a reset connection to be open, so SQLAlchemy's `pool_pre_ping` raised in place of connecting again | The engine's `recv` and `send` give `ECONNRESET` for WASI's `EIO`. That replaced psycopg2's matching of messages. |
| `create_all()` never ran for `raw_connection()`, or for a second engine of the same database | It hung on one engine's event, and now runs from the method that gives every connection. |
| After a failed `COPY`, psycopg2's transaction was "active" | It reads libpq's last result. |
| SQLite's `'localtime'` and `'utc'` give `NULL` | The CPython that we link has a SQLite built with `OMIT_LOCALTIME`. The engine [builds its own](#sqlite). |

psycopg2 was compared with its native code on 934 values, most of them random, and on 1,125 random steps of transactions, named cursors and copies. No stored row differed.
It differed in `rowcount` after some failures, in closing a named cursor whose transaction has ended, and in a `float`'s subclasses and `Float(1)`.

A second comparison also read `rowcount`, `rownumber`, `description`, `statusmessage`, `query` and the transaction's state after each step. It ran our Python on a native libpq.
At first 5,184 of 6,000 random runs of a cursor differed, most in `statusmessage` after an error. After the repairs, none of 12,000 runs of up to nine steps did.

Intervals in another `IntervalStyle` still raise a `NotSupportedError`. The native code raises that for ISO 8601, and misreads the other two styles with no error.

### SQLite

| Option | Why not, or why |
|---|---|
| Replacing the date functions from Python | It would miss connections that are made in other ways, and `'now'` would move within a statement. |
| Building the module `_sqlite3`, as we build `_ssl` | It would be that of CPython 3.13, and the old SQLite would stay as dead code. |
| **Building SQLite, and having the linker put it under CPython's own module** | CPython's library exports none of those functions, but names them. The linker leaves out the old code, and fails if a call has no replacement. |

The 473 tests that we could load of CPython 3.13's suite for `sqlite3` pass and fail alike before and after. A file in WAL mode, which was "not a database", now opens too.
SQLite asks for local time while Python has let go of its lock, so the engine takes that back to read `TZ`.

### Large memories

`torpor-bench apps` on a release build, three times, with a load average of 110 to 300. The apps hold random text. The first three rows had 9 or 10 services, and the last had 2, on three cores.

| Memory | Cold call, ms | Its CPU, ms | Second call's CPU, ms |
|---|---|---|---|
| 30 MiB, in its base | 3.4, 4.3, 2.7 | 20, 24, 18 | 0.9, 1.0, 0.8 |
| 50 MiB, in its base | 1.4, 5.5, 2.6 | 64, 62, 46 | 0.8, 2.1, 0.7 |
| 50 MiB, with 20 in no base | 23, 31, 23 | 26, 39, 31 | 18, 24, 18 |
| 70 MiB, compiled whole | 140, 331, 154 | 153, 160, 156 | 3.5, 4.6, 3.3 |

The cold call is a median, and its CPU a mean, which probably holds the one load of the base. So the cliff at 40 MiB is gone, and a wake costs about 1 ms for each MiB that is in no base.
There is another at 64 MiB, where an image ends: a deploy took 34 to 36 s of CPU, and a service 100 MB. The build said nothing of that, and now warns.
That bound limits what a tenant's image can make a node unpack, and a higher one would only move the cliff. So it stays.
