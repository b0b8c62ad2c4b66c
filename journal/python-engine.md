# One engine for Python

**The problem.** Each project carried a copy of our runtime, and componentize-py compiled CPython twice in every build, which took 20 to 70 s. A service took 7 to 11 MB, and none of three ordinary apps ran unmodified.
[Experiments](python-engine-experiments.md) came first. All times are from four cores of a machine with a load average of 60 to 90.

## Where CPython comes from

| Source | Why not, or why |
|---|---|
| Debian's source of 3.14 | Only unstable has it, so a pinned version would vanish. |
| Debian's source of 3.13 | It builds, and we could patch it. But users would go back from 3.14, whose deferred annotations their code may rely on. |
| Running componentize-py once, for the engine | Its snapshot differs in every run, and has 14 modules with state in their globals. Its bindings hide the C library's pollables, so `asyncio` could not wait for a socket and a body at once. |
| **The shared libraries in componentize-py's crate, and a linker of our own** | The crate has `libpython3.14.so` and `libc.so` as plain files, and a digest pins it. |

The linker (`engine/linker`) lays the libraries out, runs their relocations, and makes every global but the stack pointer a constant. The result is one core module whose whole state is its memory, as JavaScript's is, so one library prepares both.
It also gave us what patching the source would have: it can lead any call or import to a function of ours, and it adds the [toll on the stack](bugs/python-recursion-traps.md).

The runtime is not in the engine's file. It is Python in `runtime/`, compiled with the library at a machine's first build. So a fix there adds no megabytes to the history. The engine and the library take 6.1 MB.
That first start has fixed clocks and random bytes, so every machine gets the same memory. The price is that the seed of `hash` is public.

## Files under the C library

[Before](python-files.md), 340 lines of Python replaced `open`, `stat` and their kin, and C code saw nothing. Now the C library's own imports of `wasi:filesystem` lead into the engine, and their handles are plain memory.
So SQLite, OpenSSL's `cafile` and libpq's `sslrootcert` read the archives, and `importlib` needs no change: bytecode lies at the paths of `__pycache__`, which no folder lists.
An archive became a hash table, as a lookup must leave nothing in the heap (see the bases). The standard streams got such handles too, which ended the stale ones of a snapshot.

## The heap

CPython for WASI has no pymalloc, so we install an allocator of size classes. *Freezing* makes all objects immortal, by writing their counts, and forgets the free blocks. Objects with `__del__` or a weak reference stay mortal.
Until a call begins, freed memory is zeroed.

**A wrong guess.** We wrapped `free` only for other libraries, and every warm-up was dropped for keeping random bytes. The C library frees the buffer of `getentropy` by a direct call. The linker now replaces the function within its own library too.

## Bases for frameworks

| Option | Why not, or why |
|---|---|
| Snapshots of frameworks, shipped or cached | A list of versions to keep up. A node that prepares a revision would need a way back to before the framework, as that reads variables too. |
| **The same steps in the same order** | A build imports the framework first, from an archive of its own, before the heap holds anything of the project. Equal packages then leave equal bytes, and the node's rule for bases finds them. |

| The Flask app of `guests/apps`, with its warm-ups | KiB of memory that differ |
|---|---|
| From a project with no framework | 5,674 |
| From another project with the same Flask | 265 |

Three things would have spoiled that: a listing of the project's folder in an importer's cache, the target's text in the heap, and the settings' values. So a finder with no cache serves the framework's optional imports, the target waits on the stack, and each variable is fetched and freed by itself.
A package with a plugin for pydantic or OpenTelemetry turns the step off, as the framework must see it.

A node had one base for each engine. Now an upload may name a *family*, which gets bases of its own from its second tenant on. With the first, each rare set of versions would have cost every host a base of 25 MB.

## Native packages

| Package | How | Not chosen |
|---|---|---|
| `ssl`, `hashlib` | OpenSSL 3.5, and the two modules of CPython 3.13 with a header of five macros. Its generator is replaced by one that asks the host each time. | Reseeding at each call: one forgotten generator repeats a handshake's key. |
| `pbkdf2_hmac` | RustCrypto, for SHA-256 and SHA-512. A million rounds took 0.85 s, and OpenSSL's 1.32 s for SHA-224, which has the same rounds. | |
| psycopg | libpq, and just enough of `ctypes` for psycopg's own Python binding. That fits any version of it. | `psycopg-c` and `psycopg2` are under the LGPL, which a static link would bring into every component. A driver of our own would repeat libpq. |
| pydantic-core, jiter | Built from their source packages into the engine's crate. The resolver is held to those versions. | An engine for each version |

**Found late.** pydantic-core seeds its hash tables through `get-random-u64`, past the C library, and so every FastAPI build failed for keeping random bytes.

**Top-level random bytes stay allowed,** unlike JavaScript's. `os.environ.get("KEY", token_hex())` is common, and Python's libraries renew their pools after a fork, which each call looks like.

## ASGI

The lifespan runs in each call. At the top level it would have no network, and opening pools is its usual job. Thread pools run their work at once, between two tasks and with the loop hidden, as Django checks for a running loop and a view may start its own.
The loop waits in the C library's `poll`, to which the engine adds the pollables of bodies.

## What it gains

`torpor-bench apps --only helpdesk,receipts`, alternating with 0.5.0. That was a release build, and ours a development build. The load average was 120 to 290. The first run of ours was beside a compile on the same cores.

| | Flask, 0.5.0 | Flask, now | Jinja2, 0.5.0 | Jinja2, now |
|---|---|---|---|---|
| Cold call, ms | 22.8, 18.0, 17.5 | 6.2, 2.7, 2.9 | 13.7, 13.8, 14.7 | 8.5, 1.7, 3.3 |
| Its CPU, ms | 22.6, 24.3, 23.8 | 3.2, 2.8, 3.1 | 11.4, 13.2, 13.6 | 4.6, 2.1, 3.4 |
| Warm CPU, ms | 1.8, 1.7, 2.4 | 2.4, 0.7, 0.9 | 2.3, 2.4, 2.6 | 2.5, 0.8, 0.8 |
| Deploy's CPU, ms | 283, 306, 277 | 289, 214, 237 | 123, 114, 105 | 217, 208, 198 |
| Disk, MB | 11.34 | 0.26 | 6.79 | 0.13 |

The allocator, immortal objects and the native bindings were not measured apart. An edit to the Flask app answered after 1.4, 1.7 and 1.4 s under `dev --watch`.
A family's base decides the disk: without one, the same Flask takes over 3 MB. An upload grew from 21 to 33 MB, and a deploy of a small app costs twice as much for it.

Larger apps gain less, as most of their memory is in no base. These are a Django site with its admin and psycopg, and FastAPI with the clients of OpenAI and httpx. One run gave a cold call 28 and 61 ms of CPU, and each took 7 MB of disk.

| Warm CPU, ms | Frameworks only imported | And set up by the build | CPython 3.14, in gunicorn or uvicorn |
|---|---|---|---|
| Django: a page with two queries, on a new connection | 47 | 29, 24, 27, 33 | 5.7, 7.8 |
| Django: the admin's login page | 47 | 28, 21, 21, 20 | 2.3, 2.5 |
| FastAPI: a path and a query | 6.3 | 3.8, 4.2, 3.2, 3.0 | 0.3 |
| FastAPI: two requests by httpx | 49 | 8.7, 10.1, 7.0, 9.0 | 7.8 |
| FastAPI: a streamed chat by OpenAI's client | 77 | 47, 48, 53, 65 | 13 |

None of those has a warm-up. The setup imports what a first request would, and compiles Django's lazy patterns. httpx's row was one import of `httpcore`, as a client closed. OpenAI's client still imports its resources in each call, unless top-level code touches them.

## What else failed

- The zones of the package `tzdata` have only the newer tables. dateutil found them under `/usr/share/zoneinfo`, and took New York for UTC. Those of `pytz` have both.
- We gave SQLite a `/dev/urandom`, and its `random()` stayed the same in every call: it was built with a fixed seed. `connect` now replaces that function.
- For a syntax error the compiler opens the source, and the instance that made bytecode had no archive for that path.
- A clean build in another folder gave an engine of the same size in another order. Cargo hashes the absolute path of a package outside its workspace into the symbols. Behind a link inside it, two folders gave the same bytes.
- Stripe's client asks for `Path.home()`, which raised.

**Left.** A warm-up that logs is dropped, probably because a time in ns has two digits of Python's in 2001 and three today, which moves later objects. SQLAlchemy and Django's `contrib` are in no family's base. An image ends at 64 MiB, and Flask with boto3, Stripe and Sentry has 50.
