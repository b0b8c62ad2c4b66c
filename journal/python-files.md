# Files for Python's calls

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

## What failed

- The runtime's own package was absent from the archives, so it could not import its second module.
- An adapter set dateutil's `TZPATHS`, which its newest version lacks. That version finds `tzdata` by itself.
