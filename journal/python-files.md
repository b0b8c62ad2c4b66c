# Files for Python's calls

[The engine](python-engine.md) has since put the archives under the C library, and packs them in Rust. The rest holds.

**The problem.** A call had no files. `pkgutil`, `glob`, `dotenv` and `gettext` caught the error and gave empty results with a 200. Django could not import its own `ROOT_URLCONF`.
Three modules [guessed what a call would want](python-imports.md), and kept that in the heap. Each new package needed another guess, and every wake copied all of them.

## Where the bytes lie

| Option | Why not, or why |
|---|---|
| Compressed in the guest's memory | A wake reads, checks and copies all of an image. Django, Flask, SQLAlchemy and four small packages pack to 21 MB, and images end at 64 MiB. |
| Pages of memory that load on a miss | [Tried before](paged-images.md), and slower. The host's own code also touches a guest's memory. |
| A site of static files, read by HTTP | Each read would be a host call through the node, with its limits, and a component would no longer be whole by itself. |
| `wasi:filesystem` in the host | It would serve C code too. But it needs some twenty functions on each of two WASIs and in the warm-up's host. And its handles belong to one instance: the C library keeps them, so a snapshot after any read would hold stale ones. That was the trap of `os.scandir`. |
| **Custom sections, and one import with no state** | `read(archive, offset, length)`. An open file is only the guest's memory, so it outlives a snapshot. An engine that Torpor builds can put the same import under its C library. |

Only the last was built. The others were reasoned about.

A record stores its archives in its `rest`, which no wake reads, in blocks with their own checksums. The library's and the bindings' archives have the same bytes in every build,
so they land in the engine's base as any common custom section does. A service's table names the base's archives that its own upload has, by number. By a hash it would have been simpler,
but then two tenants could have put a colliding archive into a public base.

The folders' listings are in the archives too, and a snapshot forgets those that it has read. A host keeps nothing between reads.

## Bytecode

Imports in a call need bytecode, or each would compile. Only the guest's own interpreter can make it, and compiling leaves garbage and interned names in a heap.
So a first run of componentize-py packs, and is thrown away. It keeps the archives whose inputs have not changed. The second run imports from the archives, and sees just what a call will.

## What stays out

A list of what to include would leave files out silently, and so would a plain list of what to ignore. Including everything would upload `.env`.
So a file that may be private keeps its name and loses its content. Opening it is a `PermissionError`, which `dotenv` and Flask's `silent=True` pass on, where they hide a missing file.
The call logs it too, for code that hides every error. Only the user's own `.torporignore` makes a file absent.

## What it costs

`torpor-bench apps --only helpdesk --services 100`, which is ten copies of the Flask app. The three builds alternated, with no LTO, on four cores of a machine with a load average of about 50. Every run is shown.

| | Before | Now | Now, with 30 MB of random bytes that no call reads |
|---|---|---|---|
| Cold call, ms | 18.3, 19.5, 19.2 | 12.0, 14.3, 15.1 | 13.4, 14.1, 15.2 |
| Its CPU, ms | 24.7, 27.0, 23.7 | 15.6, 19.7, 20.1 | 18.0, 19.2, 18.9 |
| Warm CPU, ms | 2.2, 2.1, 1.6 | 1.3, 1.3, 1.8 | 1.5, 1.0, 1.3 |
| Deploy's CPU, ms | 290, 292, 279 | 300, 322, 290 | 1,062, 1,029, 1,125 |
| Disk, MB | 11.35 | 10.49 | 40.54 |

Warm CPU is within the noise: three earlier pairs with two copies gave 1.0, 1.7, 2.1 against 1.5, 1.3, 1.5. "Now" includes the [toll on the stack](bugs/python-recursion-traps.md), which was not measured apart.

The upload grew from 31.6 to 33.7 MB, and hello's from 18.0 to 20.6, of which the library's archive is 4.3. A build takes about 10 s more CPU for the first run of componentize-py: 49 s against 37 at first, and 39 against 28 again.
Packing Django, Flask and SQLAlchemy for the first time took 34 s.

On three nodes we damaged every block of a service's archive on one of them, and then every block of its base's. Each time the call waited 0.3 s for the repair, and was answered.

## What failed

- The runtime's own package was absent from the archives, so it could not import its second module.
- An adapter set dateutil's `TZPATHS`, which its newest version lacks. That version finds `tzdata` by itself.
- A tester found that the list of unusable modules had `_pyrepl`, which `pydoc`, `pdb` and `doctest` import, and so Flask's test client too. Projects that 0.5.0 built no longer did. Importing every module of the library showed no other such case.
- A link was judged only by its own name, so `config.txt` brought in the `.env` that it led to. It now counts as its target too, with the folders above that. A link's inode here is not its target's, so loops are found by real paths.
- The manual has users name a private index in `requirements.txt`, and that file went into the component with its password. So did a local cluster's folder, SQLite's `-wal` and `Secrets.json`.
- Nothing could leave out a part of a package, although Django, sympy and a few others made a component of 102 MiB.
- A base could hold any number of archives, and only eight could be read. Two tenants' uploads with eight short archives pushed the library's out of a public base's eight, and every later service on that base read nothing. A base now holds at most eight.

Git's rules above the project [were added later](bugs/python-build-packs-private-files.md).
