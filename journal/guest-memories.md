# A fresh memory for each call

## The problem

A host mostly runs another component than the last. Wasmtime's pool maps each component's data copy-on-write, so a
change of component unmaps one image, maps another and faults its pages in again. With the load tool's 74 KB component,
a call cost 28 to 45 µs of CPU when it followed itself, and 121 to 176 µs among 100 copies.

Figures come from the `hop` example and its forerunner, on a virtual machine **shared with builds** (load average 30
to 100). The same binary differed by half between runs, so compare only within a row.

## Options

| Option | Verdict |
|---|---|
| The pool, with copy-on-write | Interpreters need it: their images are megabytes. It stays for them |
| The pool, without copy-on-write | Not built this time. It still scans the page map for each memory and table, and divides its resident pages evenly among cells that are mostly idle |
| Bounds checks in code, and no guard pages | Not built. It would save two `mprotect` calls, and slow all code |
| Our own memories and stacks, with data copied in (chosen up to 512 KiB of data) | Below |

Copy-on-write and concurrency are settings of a whole engine, so a host has three (`engine/profile.rs`). The compiler
chooses, and stamps its choice in the native code. Code that was stored earlier has no stamp, and runs on the pool.

| Microseconds of CPU for a call, old → new | One component | 100 in turn |
|---|---|---|
| The load tool's component | 45 → 20 | 176 → 60 |
| `examples/hello` | 26 → 19 | 93 → 51 |
| `examples/hello-p3` | 45 → 48 | 146 → 107 |
| The load tool's, three later pairs on a busier machine, with logs and seccomp added | 28 → 37, 29 → 28, 35 → 33 | 128 → 87, 125 → 69, 121 → 90 |
| The same in the end, with mimalloc and fewer ticks | 30 → 20, 31 → 18, 30 → 17 | 130 → 62, 132 → 28, 89 → 27 |

Only the last row's new build has mimalloc, so not all of its gain is the memories'. Without page-aligned images, that
component's native code also fell from 265 to 204 KiB. Dropping concurrency did not shrink its text at all.

**The goal of 10 µs was not reached.** The profile is flat: no symbol of ours has more than 2%, the kernel has 13%, and most
is Wasmtime's instantiation and its host calls. Among 100 components the same work takes from half as long again to three times as long, which
we read as cache misses.

## Which pages to clear

A memory must be all zeros for the next guest. Clearing all 1.1 MiB of a small Rust guest is too slow, and `PAGEMAP_SCAN`
needs Linux 6.7. But a page that is absent cannot be written without a page fault. So a slot remembers which pages it has,
clears those, and asks the kernel again (`mincore`) only if the process has had a fault since. That check is one
`getrusage`, about 2% of a call. `mincore` can be wrong about swapped pages, so every page that it does not report is
discarded: its answer decides speed, never isolation.

## What it costs

- About 300 lines of isolation code are ours and not Wasmtime's.
- A guest that dirties many pages leaves more to clear for those that follow it in the slot, until the slot is trimmed
  after 1,024 calls.
- One `memory.fill` or `memory.copy` is one instruction, and Wasmtime does not interrupt it. So the compiler [cuts it into steps](bugs/bulk-memory-overruns-slice.md).
