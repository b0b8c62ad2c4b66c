# Waking code, and keeping it

## The problem

A storm wakes thousands of services once each. Every wake evicts something, so its cost is a load, a link, a first instance
and an eviction. 50,000 in a second on 24 hosts leaves well under 400 µs for each. Nor may the storm evict the code in daily
use, or stall a host on the disk.

Figures come from the `traffic` example, with 12,000 copies of 101 of the load tool's components (20 to 120 KB, about 300 KB of
native code each) and a 256 MiB cache. The machine was **shared with builds** (load average 30 to 80), and the same wake cost 770
to 920 µs in different runs. Compare only figures taken side by side.

## What stays loaded

Zipf calls to 3,000 services at 1,500 a second, a crawler at 100, and a storm of 700 in every fourth second, for 24 s. About 850 components
fit. The host was overloaded at times, so misses are given as a part of the skewed calls that ran. All three are in commit `5dacf1c`.

| Policy | Skewed calls that had to wake |
|---|---|
| LRU | 27.7% |
| S3-FIFO, proven by one hit | 20.5% |
| S3-FIFO, proven by two hits (chosen) | 20.6% |

Two hits cost nothing here, and also resist a storm that calls each service twice. The policy is a hundred lines in `crates/turns`, because
it must be deterministic and must hold code that is larger than its probation queue. The cache is not divided between tenants: one
that calls each of many services three times can still push out another's.

## What leaves without pressure

A soak of 30 minutes with three changes a second took a node from 19 to 950 MiB, and from 125 to 456 descriptors. At minute 22 its cell host had 259
memory images open, of a service that ran one or two versions at a time. Nothing leaked: the cache evicted only when full, and could hold 1 GiB.
The host had no deleted pack open.

| Option | Verdict |
|---|---|
| Tell hosts what was superseded or deleted | Not built. Services share digests, and a node that only had a lease never learns of a delete. It would not free a service that just fell dormant. |
| A smaller cache | Not built. It only moves the plateau, and costs a busy node wakes. |
| Age entries once a minute, and drop those unused for four rounds (chosen) | A call pays one store of a byte. A service that is called less often pays a wake each time. Shared engines are slow to load, so they get an hour. |

Expired entries are freed a millisecond apart, because a whole storm expires together. In an hour's soak the host then stayed between 155 and 210 MiB
from the fourth minute on. The first fresh seed would have proved nothing: none of its busy services was large, and its hosts took about 30 MiB before anything had expired.

An entry first weighed only its native code, but Wasmtime's copy of a mapped image comes on top: 0.8 MB beside 2.1 MB here. With components
that are mostly data, a cache of 7 MiB held six images of 1 MiB twice each. Wasmtime does not say how large its copies are. So an entry of the
mapping engine now also weighs its code's data section, from which they are cut, and that cache holds three.

## The cost of a wake, with a file for each component

Host CPU for each wake in a steady crawl, each against the second row in the same run:

| Design | CPU | The second row, beside it |
|---|---|---|
| Read into a buffer, and deserialize from bytes | 930 to 1,100 µs | 790 to 920 µs |
| Read straight into the pages of evicted code, and `deserialize_raw` (chosen) | | |
| The same, without copy-on-write images | 680 µs | 790 µs |
| The same, with mimalloc | 790 to 800 µs | 800 to 820 µs |

**The goal of 400 µs was not reached on this machine**, and a quiet one has not been measured. What remains is spread out:

| Part | Share |
|---|---|
| Deserializing, mostly Wasmtime's metadata | 22% |
| Evicting: freeing that metadata, and closing the memory image | 17% |
| Making and mapping the memory image | 14% |
| Reading the file | 10% |
| Verifying, linking, the call itself and the event loop | 37% |

`malloc` and `free` were 17% of an earlier profile, so we expected more of mimalloc. The time probably goes to cache misses, as a full
cache frees its coldest memory. Small code has since got an engine without copy-on-write: see [guest memories](guest-memories.md).

## The disk

A throwaway program read 3,000 random extents from a cold 1 GB file. Reads a second with 32 threads, and CPU for each:

| Extent | Through the page cache | `O_DIRECT` |
|---|---|---|
| 16 KB | 51,000; 47 µs | 58,100; 28 µs |
| 32 KB | 37,500; 60 µs | 48,800; 33 µs |
| 80 KB | 21,500; 140 µs | 29,300; 38 µs |
| 200 KB | 12,200; 334 µs | 13,500; 62 µs |

**So 50,000 wakes a second need at most about 16 KB each on this disk.** Of 272 KB of native code, LZ4 at its best left 88 KB and
expanded them in 43 µs. `zstd -9` left 76 KB and took 224 µs. We chose LZ4.

| Not chosen | Why |
|---|---|
| `O_DIRECT` | A third more reads, which still misses the target. The page cache is what lets hosts share one read, what schedules read ahead into, and the second level of the cache |
| Compressing against another component's native code | It left 4 KB, but only because the load tool's components are one template with 3 KB of their own. We had no corpus of real ones to judge it by |
| Polling with `RWF_NOWAIT` | It does start the read on this kernel, but an idle host would have to spin or wake every 100 µs |

A host reads through an `io_uring` that is restricted to reading, so a small wake never leaves its thread. Containers often forbid
that, and then four reader threads do it, as they do for all code over 2 MiB.

## Fresh pages

A cold node's cache is growing, so its wakes pay for fresh memory. The kernel had half of such a wake's CPU. Filling 208 KB took:

| Pages | p50 | p99 |
|---|---|---|
| Small, populated in one call (chosen) | 85, 104 µs | 422, 620 µs |
| Huge | 18, 23 µs | 5,749, 7,349 µs |

On this virtual machine a huge fault can take 6 ms. We had ruled huge pages out for code, and then got them anyway: mimalloc asks for
them, and the heap grows with each wake. One node, 1,400 wakes in a second, a third of one and two, one run each:

| Heap | p99 overhead of the good calls |
|---|---|
| With huge pages | 10.0, 41.5, 8.7 ms |
| Without (chosen) | 3.5, 4.9, 2.6 ms |

A host also takes its pages while the disk is at work, and grows its cache by at most 500 entries a second after a burst. The rest of a
storm takes the pages of code that has had only one call. We did not measure these two apart.

A wake in a storm still costs a host 360 to 385 µs, against 607 to 881 before in alternate runs, which did not include expanding.
In a profile from before mimalloc, LZ4 has a tenth, the
kernel three tenths, and much of the rest is building and freeing Wasmtime's tables of types. Sharing those between components would need
each split into a shell and a module, as [interpreters](../docs/shared-code.md) are.

## Once for a node

The page cache makes it one read for a node. A component has one host, and moves to others only when that host is busy. One that is
rarely called now needs a difference of 8 cells, not 2, because its move is a wasted wake. A burst of calls to one cold service is still
expanded by each host that gets some. Holding them on one host would save 0.5 ms of idle CPU, and refuse heavy calls while other hosts idled.
