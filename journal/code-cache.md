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

## The cost of a wake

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
cache frees its coldest memory. Copy-on-write is a setting of the whole engine, and interpreters need it, so turning it off for small code
would take a second engine and pool in each host.

Code over 512 KiB still goes to a private in-memory file, a piece in each turn, and Wasmtime maps its images from there. Either way, the
bytes that run are the bytes that were verified.

## Cold disks

A host opens and reads with `RESOLVE_CACHED` and `RWF_NOWAIT`, so cached code needs no other thread. Whatever would block goes to one of
four readers. A tenant has at most eight loads under way, and a call that gets no place among them by `turn_by` is refused.

With the files dropped from the page cache, a crawl of 600 a second took 3.3 ms at p50 and 113 ms at p99, and a modest tenant beside it had a p99
of 2.1 ms. That run was before short calls got their head start (see [host scheduling](host-scheduling.md)).
