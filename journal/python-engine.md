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
