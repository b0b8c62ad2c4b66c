# Expanding only what a call touches

**The problem.** A wake expands its whole image, which is 43% of a Python wake's CPU. A trial had found that a call touches a fifth of it.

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

In one run each, on the busy machine, Python's deploy went from 282 to 150 ms of CPU and the API's from 52 to 40. Flask's later calls went from 28 to 17 ms,
and those of the other two did not change beyond the noise.

## Beside the release and workerd

`torpor-bench apps --services 80 --only orders,shop,receipts,helpdesk`, with the templates' warmed builds, one core and no LTO. The release `14d1862` and `f5438c40`
alternate on the same components, and every run is shown. The machine had a load average of 30 to 150, and runs differ by up to half.

| ms | | Hono API | Preact page | Python with Jinja2 | Flask |
|---|---|---|---|---|---|
| Cold call | Release | 2.9, 4.5, 1.9 | 11.7, 12.2, 6.0 | 23, 20, 16 | 39, 33, 30 |
| | Now | 4.5, 5.0, 4.4 | 5.6, 9.1, 9.4 | 11, 15, 13 | 14, 14, 19 |
| | workerd | 25, 28, 24 | 16, 14, 21 | | |
| Second call's CPU | Release | 2.7, 3.9, 2.4 | 8.0, 10.9, 5.3 | 14, 11, 10 | 23, 26, 22 |
| | Now | 3.4, 4.0, 3.5 | 5.1, 6.4, 6.2 | 11, 12, 11 | 15, 13, 13 |
| | workerd | 1.7, 0.9, 1.0 | 2.8, 2.3, 2.2 | | |
| The next calls, to other routes | Release | 1.2, 2.0, 1.0 | 1.1, 2.9, 0.9 | 13, 12, 8.6 | 39, 26, 27 |
| | Now | 3.8, 3.1, 3.2 | 0.8, 0.9, 0.9 | 12, 11, 14 | 19, 14, 20 |
| Warm CPU | Release | 2.3, 2.5, 1.2 | 10.1, 11.1, 7.0 | 6.4, 4.4, 2.3 | 7.1, 4.3, 3.2 |
| | Now | 1.1, 1.4, 1.4 | 4.7, 4.6, 6.9 | 1.5, 1.1, 1.6 | 1.5, 1.0, 1.4 |
| | workerd | 0.34, 0.36, 0.39 | 0.37, 0.28, 0.41 | | |
| Deploy CPU | Release | 413, 336, 348 | 31, 21, 18 | 140, 101, 90 | 384, 182, 186 |
| | Now | 41, 46, 37 | 29, 22, 22 | 124, 119, 132 | 285, 265, 225 |
| Disk, MB | Release; now | 0.30; 0.81 | 0.32; 0.22 | 6.45; 6.45 | 10.47; 10.47 |

**The release's API column flatters it.** By its disk and its deploys, it made the engine and a base from the API's own copies, which then hardly differ from that base.

The slowest of 52 mixed wakes after a restart took 43, 33 and 55 ms, against the release's 65, 74 and 70. Among the first calls ever it was 104, 62 and 82, against 184, 71 and 69.

The API as componentize-js builds it woke in 9.5 and 12.4 ms, against 13.7 and 65. Its warm CPU was 6.7 and 13.9 ms, against 6.9 and 12.4. The machine was busiest for the second pair.

### On a machine of its own

The same command with `8b657249`, and with a fair base for the release's API. Nothing else ran, but the machine's host was busy: in the third pair even workerd took nearly three times the CPU.

| ms | | Hono API | Preact page | Python with Jinja2 | Flask |
|---|---|---|---|---|---|
| Cold call | Release | 7.8, 5.3, 8.5 | 21, 11, 13 | 20, 19, 25 | 43, 35, 56 |
| | Now | 3.6, 5.4, 5.8 | 9.1, 9.4, 19 | 14, 17, 20 | 16, 18, 27 |
| | workerd | 26, 25, 43 | 12, 14, 24 | | |
| Second call's CPU | Release | 5.7, 3.7, 6.3 | 20, 11, 12 | 13, 13, 21 | 29, 22, 30 |
| | Now | 3.1, 3.8, 5.3 | 8.7, 8.3, 18 | 11, 14, 18 | 12, 14, 22 |
| The next calls, to other routes | Release | 3.6, 3.0, 4.8 | 3.1, 1.7, 3.4 | 13, 12, 20 | 38, 38, 43 |
| | Now | 2.6, 3.1, 5.5 | 1.2, 1.2, 3.7 | 12, 13, 20 | 17, 17, 27 |
| Warm CPU | Release | 4.0, 2.1, 4.0 | 14, 9.9, 19 | 4.0, 3.2, 7.3 | 4.8, 4.0, 8.4 |
| | Now | 1.6, 1.6, 5.0 | 8.3, 8.1, 19 | 2.0, 1.8, 4.6 | 1.4, 2.0, 4.4 |
| | workerd | 0.38, 0.40, 1.1 | 0.46, 0.48, 1.3 | | |
| Deploy CPU | Release | 39, 39, 56 | 24, 23, 31 | 136, 118, 164 | 234, 234, 320 |
| | Now | 40, 36, 63 | 22, 23, 28 | 114, 124, 139 | 240, 236, 328 |
| Disk, MB | Release; now | 0.82; 0.76 | 0.22; 0.12 | 6.58; 6.58 | 11.15; 11.15 |

The slowest mixed wake took 55, 62 and 151 ms, against 143 and 66. The release's third run was cut off before that step.

**Python's warm 1.4 ms was met in only one of the six runs.** Half of a call is now CPython's own work, and a fifth is copying and clearing memory.
