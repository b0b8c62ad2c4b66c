# Expanding only what a call touches

**The problem.** A wake expands its whole image, which is 43% of a Python wake's CPU. A study had found that a call touches a fifth of it.

Figures are from one core of a virtual machine with a load average of 30 to 40. Ten copies of each app wake in turn, in four rounds.

## What a miss costs

A small C program, on 16 MiB of which about 570 pages are touched in pairs. Each figure is in µs for all of them, in three runs.

| | Closing the rest | A signal for each page | Opening the runs beforehand, as from a recording |
|---|---|---|---|
| `mprotect` | 650 to 1,060 | 4,000 to 4,300 | 1,400 to 1,500 |
| Guard regions (Linux 6.13) | 310 to 390 | 3,300 to 3,900 | 980 to 1,170, with the faults for fresh pages |

Expanding a page takes about 2 µs, so a miss costs as much as three or four pages. Containers forbid `userfaultfd`.

## What we built

Commit `57d32567` has it, and the next removes it. An image is compressed in pieces. A memory starts inaccessible, and a handler of `SIGSEGV` expands
and opens each piece at its first touch. It needs no recording, so it serves every route, and stock builds too.

| Median wake in ms, the range of the rounds | Python with Jinja2 | A Hono API |
|---|---|---|
| The whole image, LZ4 (kept). First round only, as later ones earn files. | 13 | 5.2 |
| Pieces of 16 KiB, zstd at level −1 | 24 to 33 | 10 to 12 |
| Pieces of 16 KiB, LZ4 | 18 to 25 | 9.4 to 9.7 |
| Pieces of 4 KiB, LZ4 | 29 to 30 | 12 |

**Our wrong guess** was 600 pages in 300 runs. The Python call touches 1,262 pages in 730 runs, and in pieces of 16 KiB that is 2,648 pages of about 3,800.
An interpreter's objects lie all over its heap, and Python writes a count of references into each that it reads.
A recording would save the signals but not the runs. At the first table's rates, opening and closing 730 would take 6 ms, or 3 ms with guard regions, to save about 4.
So we did not build that. Small pieces also take up to 16% more disk with LZ4.

**Python's cold call misses its 5 ms for this reason,** and so does a second call after more than three other wakes, which is another wake.
What would help is a smaller image. Two Python builds share little of their 10 MB of heap, since `componentize-py` gives each its own seed for `hash`.

## Three regressions

The [spare files](wake-memory.md) had made three things worse.

| What got worse | Cause | Now |
|---|---|---|
| The slowest wake after a restart | Spares had the size of the first image, so a larger one made a fresh file. Background work held the buffer for the next read, and Flask's image never fitted that. | One spare is ready with its engine, and spares grow. Buffers have 16 MiB. |
| Calls three to five | The third wake earned a service its own file, which costs four or five wakes | The eighth does |
| A deploy's CPU | LZ4 at level 3 was 61% of it | The fast level, which gives back the 12 to 15% of disk that it had saved |
