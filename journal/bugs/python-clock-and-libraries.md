# Python's monotonic clock, SQLite and pydantic gave wrong answers

**Found by** testers who compared Python with CPython.

| How it showed | Cause | Fix |
|---|---|---|
| A cache that is refreshed once a minute was never filled, and one from top-level code never expired | The monotonic clock was about zero in each call. | It starts at a year, and a call adds the time since top-level code. |
| SQLite repeated its random values, on a connection that `connect` had not made | Its generator had a fixed seed, and only `connect` replaced the SQL functions. | Its generator asks the host each time, as OpenSSL's does. |
| A project's SQLite file gave old rows | `connect` opened each file as immutable, which ignores its log. | A file system of SQLite's in the engine does so only for a file with no log or journal. If the log was left out of the build, opening fails, and the service's log says what to do. |
| FastAPI refused a valid model that nests 60 deep | pydantic-core has a limit of 49 for WebAssembly. | It has Linux's 255. |

**Traps.** A warm-up is kept only if it leaves the same memory at any time. So its waits are forgotten, as their rounding depends on the time, and the clock stops short of a larger Python integer.

**A wrong guess.** We first changed only pydantic's constant. Its count for WebAssembly saturates at 255, so the guard never fired at all. The test's input that is too deep showed it.

**Cost.** A call's first read of the clock asks the host twice. A warm-up that writes to a lasting SQLite database can be dropped, as a journal has a random number.

**Test.** `each_call_acts_as_a_forked_worker_of_cpython_does` and `settings_and_libraries_act_as_on_linux`.
