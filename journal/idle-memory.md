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

## Idle CPU

It seemed to grow from 10% of a core to 26% at 100,000 services, even after the store's check had ended. That was the import's
receipts, which expire a minute later. With nothing left to apply it is the same at every size.

[docs/performance.md](earlier-figures.md#a-large-catalog) has the figures.
