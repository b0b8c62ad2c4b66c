# Python imports inside a call

These rules were deleted when calls [got their files](python-files.md).

**The problem.** A component has only the modules that were loaded at build time, and Python's library loads many on first use. So `strptime`, most codecs,
`email`'s parser, `zoneinfo`, the division of very large numbers and any `import` inside a function failed in a call, after a good build and deploy.

A list of modules to import would miss the next one, and those of packages. So `entry.py` follows the `import` statements in the bytecode, and keeps what they name, compressed.
Sizes are those of hello's component after `gzip -1`.

| Kept | MB |
|---|---|
| Nothing | 7.0 |
| All that statements reach, but for a few tools such as `pdb` | 9.9 |
| The same without what the library's functions import for files, sockets and tools. A mistake let `doctest` in. | 10.4 |
| Without `doctest` | 8.6 |
| With the build's garbage overwritten by zeros | 8.1 |
| Without `site`, which reaches the whole interactive shell: **chosen** | 7.3 |

The graph of the library's imports is dense, so the two short lists of exceptions matter more than the method. Compiling also leaves garbage, which a snapshot keeps.

That garbage was first overwritten by allocating a guessed amount, and freeing it again. `heap.py` now fills each hole with zeros and keeps it filled,
so a call's objects lie together. For `guests/apps/receipts`, the pages that a call dirties fell from 852 to 578, its memory from 27.8 to 23.9 MB,
and that after `gzip -1` from 7.8 to 7.2 MB.

`zoneinfo` reads files, so it gets the zones of `tzdata` from memory. That is done only for an app that imports it.

**Cost.** A warm call of hello takes 3.0 ms of CPU against 2.9, which is within the noise. A call pays for what it imports: about 10 ms for `strptime`, and 30 ms for `email`'s parser.
An app that uses `email`, `logging`, `xml` and `zoneinfo` takes 5.9 MB of disk against 4.8. A build takes about 3 s longer.
One with Flask and four other packages grows from 12.2 to 14.6 MB after `gzip -1`, as Flask reaches `asyncio` and `pdb`. It was 16.2 until the zeros grew with what is kept.

**Test.** `authoring::a_new_python_project_serves_and_imports_inside_a_call`. Without `entry.py`, 11 of its 14 checks fail.
