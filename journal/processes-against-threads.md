# Processes against threads

## The problem

Every call gets a fresh instance, and most calls are to another component than the last one. Each change of component
remaps a slot's memory. Within one address space, remapping takes a shared lock and interrupts every core that runs
one of its threads. So guests could run on the node's own threads, with no hop, or in separate processes.

All figures come from a 32-core AMD EPYC virtual machine with Linux 7.3, **shared with other builds** (load average
14 to 20). Repeats differ by 10 to 50%, so trust the large ratios only.

## Threads or processes

A throwaway loop called the cell host's own `guest::run` with no socket: eight threads on one engine and pool, or eight
processes with one each. Thousands of calls a second, as medians of three runs of 2 s:

| Work | 1 thread | 8 threads | 8 processes |
|---|---|---|---|
| `examples/hello`, always the same | 53 | 314 | 388 |
| 100 loaded copies of it in turn, for each worker | 12.6 | 9.0 | 115 |
| A guest that grows its memory to print 6 MB | 1.0 | 3.8 | 6.8 |

With one hot component the two are close. With many, which is Torpor's job, eight threads are slower than one, and
processes are 13 times faster. We chose processes. They also confine a crash to its own calls, and hold no keys.

## Again, with nothing mapped for a call

Small components now run on [memories that keep their pages](guest-memories.md), and code goes into pages that are used again. That
removes most of the case against threads, so we measured again: real hosts, each with its own engines, memories and code pages, in
one process or in eight. The `threads` example is in commit `e77796c`. Thousands of calls a second on eight cores, three runs, with
the load tool's component (load average 70 to 95 on the other cores):

| Work | 8 threads | 8 processes |
|---|---|---|
| Always the same | 290, 303, 274 | 314, 285, 296 |
| 100 in turn | 124, 123, 120 | 117, 132, 128 |
| Every call a wake | 7.3, 7.9, 7.6 | 15.1, 18.4, 17.9 |

Warm calls are now a tie. Wakes are still more than twice as fast in processes; each changes the protection of its code twice, and takes fresh pages. Threads
would save the hop, but could have no seccomp filter, and interpreters still map their images. Processes stay.

## The price: a hop

At first a node talked to each host over a Unix socket pair, in batches. [Rings](call-path.md) have since replaced it. These come from
`cargo run --release -p torpor-cell --example hop -- FILE.wasm`, one run each, with one host:

| Guest | Hop, p50 / p99 | Warm run, p50 | Load, p50 | Calls a second, 64 in flight |
|---|---|---|---|---|
| Rust, 0.2 | 152 / 271 µs | 30 µs | 0.41 ms | 46,000 |
| Rust, 0.3 | 162 / 279 µs | 36 µs | 0.54 ms | 14,600 |
| JavaScript | 210 / 324 µs | 145 µs | 26 ms | 7,900 |
| Python | 227 / 370 µs | 934 µs | 24 ms | 730 |

The hop is a lone call's round trip less its run, and wakes four sleeping threads in turn. Under load the batches hide
it: 46,000 calls a second through the socket, against 53,000 with none. Shared-memory rings would still have to wake a
sleeping host, so we did not build them then. [The call path](call-path.md) says why we did later.

A load reads the file from the page cache, checksums it and copies it into private memory. Mapping the file would be
cheaper, above all for the 30 MB interpreters, but then damage on disk could change running code.

## Resetting a slot

Calls a second on one thread, one run each, by how much of a memory is reset in place and not returned to the kernel:

| Kept resident | Rust | JavaScript | Python |
|---|---|---|---|
| Nothing | 26,300 | 1,600 | 270 |
| 1 MiB, all of it | 15,400 | 1,100 | 320 |
| 256 KiB of dirty pages, found by `PAGEMAP_SCAN` | 43,000 | 3,700 | 440 |
| 1 MiB of dirty pages | 44,600 | 9,100 | 1,070 |
| 4 MiB | 46,200 | 7,900 | 970 |
| 16 MiB | 53,500 | 7,300 | 1,030 |

Past 1 MiB the differences are noise. A host divides 256 MiB among its cells, up to 4 MiB for each memory, so interpreters
run best with at most 256 cells a host. Kernels before 6.7 lack the scan, and get the second row.

## Sharing one thread

This was the first design, which knew nothing of tenants. [Host scheduling](host-scheduling.md) has replaced it.

A guest yields on every 1 ms tick. One that has used its slice waits in a line, and each line sends one guest per turn
of the event loop. Medians, in a test build:

| Design | A short call beside 1 spinner | Beside 1,000 | A 5 ms call beside 50 |
|---|---|---|---|
| One line, `yield_now` in the guest's task | 34 ms | 2.2 ms | 229 ms |
| One line, yielding in a task of its own | 2.2 ms | 2.2 ms | 228 ms |
| Three lines, by CPU used so far (chosen) | 2.2 ms | 4.4 ms | 12 ms |

We guessed that 1,000 spinners were the hard case, and at first measured only that. One spinner was worse: an epoch
yield wakes its own task, which ended `yield_now` at once, so a guest alone in its line ran 16 slices before the host
read its socket. With 1,000 spinners the longest gap between 100 ms beats was 114 ms.
