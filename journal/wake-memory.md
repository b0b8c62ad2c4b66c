# The memory that a wake uses

## The problem

Each early call to an interpreter wrote its whole image, and a wake read it through the page cache into a fresh buffer. A storm kept
every first wake, and so took fresh pages too. On a virtual machine, a fresh page costs several times as much as filling it.

Unless marked *quiet*, figures are from four cores of a machine with a load average of 35 to 90.
"Python" is 15 copies of `guests/apps/receipts` with no warm-up, on one node with one host, from a cold page cache. Second calls follow all 15 first ones.

## Where an image goes

Interpreters left Wasmtime's pool for [our own memories](guest-memories.md). An engine now declares its memory, and the host gives it one that
maps a file copy-on-write. That also ended our use of a hidden interface of Wasmtime, and lets an engine with large images run directly.

| Python, ms | Cold call | Its CPU | Second call's CPU |
|---|---|---|---|
| Each call writes the image (before) | 29 | 25 | 14.2 |
| A fresh file for each wake (`484030c6`, development build) | 52, 42, 37 | 45, 39, 36 | 8.2, 6.1, 7.6 |

We had expected the fresh file to cost about one write. The kernel had two thirds of that wake: it allocates each page, and then faults it into two mappings.

So a base has three spare files, which pass from wake to wake. A wake writes its blocks and puts back those of the last service. Idle slots keep mapping
the file, so the call has few faults. A background thread makes a service its own file at its third expansion.

| Python, ms, alternating | Cold call | Its CPU | Second call's CPU | Third call's CPU | Warm CPU | Disk, MB |
|---|---|---|---|---|---|---|
| Before | 19.1, 21.9, 19.7 | 17.8, 20.3, 17.3 | 11.8, 13.7, 12.6 | 11.9, 13.2, 13.5 | 7.3, 5.8, 6.7 | 4.71 |
| One spare, direct reads and [lazy tables](engines-ready.md#pythons-table) (`838988bf`) | 11.9, 14.9, 17.2 | 11.0, 13.2, 15.5 | 13.8, 16.3, 16.5 | 33, 32, 37 | 4.5, 4.5, 3.5 | 4.71 |
| Three spares, a direct second read, LZ4 at level 3 (`0da9d2d8`) | 17.5, 15.6, 15.5 | 13.4, 16.5, 16.0 | 10.8, 13.8, 13.0 | 33, 31, 31 | 5.0, 6.0, 4.6 | 3.98 |

The last row's cold CPU includes making two more spares, once for 15 wakes. We expected harder compression to expand faster, and saw only the gain in disk.

**A second call is as cheap as a warm one only if fewer than three other wakes on its base came between.** Otherwise it is another wake. We chose that
over a cold call that takes three times as long. The third call pays for the service's own file, which the fifth did before.

## All of it, on a quiet machine

`torpor-bench apps --services 80 --only orders,receipts` with the templates' warmed builds, one core of an idle AMD EPYC virtual machine, and no LTO.
`9ff457a7` and `0da9d2d8` alternate. A few unrelated commits lie between them.

| ms | `orders` (QuickJS) before | After | `receipts` (Python) before | After |
|---|---|---|---|---|
| Cold call | 4.2, 4.3, 4.0 | 3.3, 3.3, 3.2 | 20.4, 18.4, 17.3 | 11.0, 10.9, 10.8 |
| Second call's CPU | 3.3, 3.2, 3.0 | 3.1, 3.0, 3.6 | 15.1, 13.3, 12.4 | 10.1, 9.2, 9.2 |
| The next calls, to other routes | 2.2, 2.2, 2.1 | **4.3, 3.9, 3.9** | 12.6, 12.0, 11.0 | **16.5, 15.2, 14.8** |
| Warm CPU | 2.06, 1.97, 1.92 | 1.69, 1.72, 1.67 | 3.39, 3.21, 3.11 | 2.47, 2.32, 2.45 |
| Deploy CPU | 39, 40, 39 | **53, 56, 54** | 150, 126, 111 | **222, 218, 240** |
| Disk, MB | 0.82 | 0.69 | 6.91 | 6.06 |

Of 32 mixed wakes just after a restart, the median went from 5.9, 6.0 and 5.6 ms to 6.8, 4.6 and 5.3. **The slowest went from 35, 29 and 29 ms to 105, 44 and 51.**
We think that the slowest is the wake that makes a base's first spare file, and that the later calls share their core with the making of own files. We did not
confirm either. Making the spares while an engine is preloaded is the first thing to try.

On the busy machine, with 30 services of `orders` alone, a cold call was slower than before: 5.9, 5.5 and 6.2 ms against 5.3, 4.5 and 4.5.

## Reading

One read at a random place of a cold pack, median of 40:

| µs, and of those CPU | Page cache | `O_DIRECT` | `O_DIRECT` into huge pages (chosen) |
|---|---|---|---|
| 88 KB | 187; 63 | 131; 34 | 135; 26 |
| 400 KB | 511; 221 | 234; 59 | 157; 40 |
| 2 MB | 1,936; 830 | 893; 166 | 403; 29 |
| 4 MB | 3,047; 1,958 | 1,906; 350 | 619; 37 |

A host takes its huge pages once, at its start. It asks `cachestat` first, so what a schedule has read ahead is still used. Code that keeps waking
goes through the page cache, which a slow disk needs as a second level. A large image is no longer kept compressed: reading it again costs less than fresh memory for it.

## Storms

Beyond the cache's rate of growth, a first wake is not kept, and the next takes its pages. Those still change between writable and executable with `mprotect`.
The `hop` example, from the page cache, in µs of the host's CPU for a wake:

| | Before | After |
|---|---|---|
| `examples/hello`, 1,500 copies | 301, 218, 357 | 222, 237, 186 |
| `guests/apps/rates`, 719 KB, 373 copies | 1,500, 1,200, 1,600 | 1,300, 1,600, 1,400 |

The second row shows no gain. **A third of the CPU was not reached.**

## Not built

| Idea | Why |
|---|---|
| Expanding only the pages that a call touches | LZ4 and copying blocks are 40% of a Python wake, and [a later attempt](paged-images.md) lost. It needs a trap for each other page. `mprotect` takes a mapping for each run, guard regions need Linux 6.13, and containers forbid `userfaultfd`. We estimated 5 µs for each miss, or as much as expanding everything, unless the pages are recorded beforehand. |
| Loading only the functions that run | [Built later](cold-functions.md) |
| Preempting with no epoch checks | [Built later](preemption.md) |

## A host's first three wakes

The API's cold call took 10 to 11 ms on 28 cores, and 3 to 5 on one. These are the page faults of one host, for its wakes after a restart:

| | First | Second | Third | Each later one |
|---|---|---|---|---|
| The API | 613 | 330 | 328 | 0 to 4 |
| Python | 2,339 | 794 | 780 | 0 to 6 |

Each of a base's three spare files gets its slot at its first use, and each page that the guest then writes is a fresh one. That figure was the median of 32 wakes over 14 hosts, so nearly all were among their host's first three.
A host pays this once for each base. Preloading cannot take it over, as it does not know which pages calls write. Owning all of them would make every later call restore the whole image.

Of a later Python wake's samples, LZ4 has 28%, placing its blocks 11%, restoring the slot 8%, the checksum 3% and the guest 13%. So the target of 5 ms needs a smaller image, and no faster step would do.
