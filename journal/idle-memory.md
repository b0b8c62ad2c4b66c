# Memory after an import

## The problem

A dormant service cost 66 bytes after a restart, but 620 just after 2 million were imported. The target is 256. We sampled each
process during `torpor-bench scale`, to tell bounded caches from a heap that is never returned. It was both, and a wrong measurement.

| Where | What | Change |
|---|---|---|
| Cell hosts | The code that the *last* step's calls had loaded, which is not of dormant services | The tool restarts the nodes between steps. |
| Compilers | glibc kept up to 14 MB in each after a small compile | A compiler ends after each job. |
| The node | mimalloc returns free pages only as it frees more, so an idle node kept its peak | The store's upkeep trims the heap, at most every 10 s. |
| The node | Recent changes, filters and logs, which are bounded | None |

## What failed

- `mi_collect(false)` returned nothing from a small heap. It takes the forced form.
- A purge delay of zero halved a node's memory at once, but costs a system call for each page that calls free.
- About 40 MB stay in a node after even a small import. Options for full and abandoned pages did not move that.

## After a restart, at 100,000 services

A service cost 51 bytes at 2 million, but 420 at 100,000. We suspected the store's filters. It was the logs: each group kept its last 8,192 to 16,384 entries, also
when every replica had them, and read them back at a start. While all replicas are linked, a log now keeps 512 to 1,024 of those. What any replica lacks is kept as before.
The price is a snapshot for a disk that is put back by more than that.

`torpor-bench scale --services 100000 --own-code-every 2000`, three nodes on four shared cores, one run each:

| MiB after a restart, with so many services | 1,000 | 10,000 | 100,000 | Bytes a service |
|---|---|---|---|---|
| Before | 97 | 115 | 141 | 465 |
| After | 98 | 102 | 120 | 223 |

With no restart, 20 s after the import, it is still 1,227 bytes at this size, against 1,863 before.

## Pages that small blocks kept

By 0.5.0 that figure had grown to about 300 bytes, and later to 319 and 405. That is 10 MiB more in each node, but a count of live blocks found only 9 MiB in all, and 0.7 MiB in filters and indexes. With the C library's allocator a node had 16 MiB, against 29.

Purges are deferred, so what a start frees stays resident for up to 4 s. Each thread takes a page of 64 or 512 KiB for each size that it uses, hundreds in all, and mostly in those seconds.
A page made from such memory stays wholly resident for a few small blocks. A larger store frees more as it opens, so this looked like a cost for each service.

| One run each, with `--own-code-every 5000` | Bytes a service | 20 s after the import |
|---|---|---|
| Before, two runs | 405; 319 | 1,749; 1,836 |
| Threads empty their caches and collect their pages when idle | 333 | 1,398 |
| And nothing freed is kept in a node's first 4 s | 181 | 1,722 |
| And nothing freed is ever kept, which halves the rate of large bodies | 160 | 830 |
| **As it is now: the node itself keeps nothing freed for 4 s.** Two runs, on five and three shared cores | **202; 187** | 1,665; 1,583 |

All rows but the first are of development builds, on a busy machine. For the third and fourth, a preloaded library set the allocator's option.
In the last row's runs the program was on a disk and the data in memory. They missed the tool's other targets: about 1,000 imports a second, and restarts that took over 1.5 times as long as with 10,000 services.
We had expected the threads' own pages to be the cause. Collecting all of them by a signal gave back 5 MiB a node, but the same at idle times hardly moved the figure.

## Dormant JavaScript services

`torpor-bench interpreter --cores 3`, with a small script that has its own answer in each service:

| | Mappings | Descriptors | Memory |
|---|---|---|---|
| 100 services, after a restart | 10,997 | 239 | 292 MiB resident |
| 10,000 | 10,997 | 238 | 299 MiB |
| None, in another run with `--rest 330` | 10,997 | 238 | 343 MB, with shared pages counted once |
| 3,000 | 10,997 | 238 | 346 MB |
| After a call to each | 11,105 | 245 | 378 MB |
| 330 s later | 11,105 | 245 | 359 MB |

What stays after the calls is probably idle cells, which are bounded, and the load tool's connections. 100,000 were not run, as each deploy takes 65 ms of CPU.

## Idle CPU

It seemed to grow from 10% of a core to 26% at 100,000 services, even after the store's check had ended. That was the import's
receipts, which expire a minute later. With nothing left to apply it is the same at every size.

[docs/performance.md](earlier-figures.md#a-large-catalog) has the figures.
