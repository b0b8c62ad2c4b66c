# Sharing an interpreter between services

## The problem

A JavaScript component is 13 MB and a Python one 18 MB. Each took over 10 CPU-seconds to compile, into 32 MB. Comparing builds
section by section showed that two JavaScript apps differ only in their data section. Two Python apps also differ in the
adapter's stack pointer. So a service should cost its data, and the code should cost once.

The first tables come from a throwaway script on a machine **shared with builds**. Current figures are in
[the record of that build](earlier-figures.md#shared-interpreters).

## How to store an image

| Option | JavaScript, against another app | Python | Expanding it |
|---|---|---|---|
| Whole: the upload, and native code | 13 + 32 MB | 18 + 32 MB | |
| Its memory's pages that are not zero | 4.0 MB | 11.6 MB | |
| The memory, zstd | 1.3 MB | 3.7 MB | |
| 4 KiB pages that differ from a base, zstd | 0.66 MB | 2.4 MB | 2.0 and 12 ms |
| The same, XORed with the base first | 0.67 MB | 4.3 MB | |
| The same pages, LZ4 | 0.97 MB | 4.0 MB | 0.7 and 3.1 ms |
| 64-byte blocks that differ, zstd | 0.37 MB | 2.1 MB | 1.3 and 6.0 ms |
| **64-byte blocks that differ, LZ4** (chosen) | 0.56 MB | 3.5 MB | 0.44 and 2.4 ms |
| 16-byte blocks that differ, LZ4 | 0.51 MB | 3.4 MB | 0.38 and 2.4 ms |

The sizes leave out the list of blocks, which is why 16 bytes lose. Compression alone meets the disk target and needs no base,
but a wake would have to expand and write every page.

We expected two builds of nearly the same source to be nearly the same. They are not: changing one string changed 518 of 973
JavaScript pages, and a small edit 2,049 of 2,832 Python pages. XOR makes things worse, which suggests that objects move rather than change.

## How to get it into an instance

Wasmtime maps an image only from a module. Making one for each wake means compiling it and filling a file with megabytes.

So the base is the module, mapped once for all its services. The engine's first act is to call the host, which expands the
service's blocks straight into the memory, 64 KiB at a time. A component's host sees the memory only while it lowers a result,
so the write hides in a `Lower` implementation. That uses an interface that Wasmtime hides from its documentation, and an upgrade may move it.

Writing costs 1.6 ms of each JavaScript call, so a service gets its own module once it has written 32 MiB. That figure is an
estimate of what making the module costs, and was not tuned.

Page faults were most of the write. The pool kept under 1 MB of each of 272 slots resident, and an image dirties over 2 MB. With
up to 12 MiB in a quarter of the slots, a first call's median `run` fell from 3.5 to 1.8 ms. That is one run each, on six cores, and
the first woke Hono where the second woke the plain guest. The price: after a burst that uses every cell, idle slots can hold half the size of the guests' budget.

## Whose data is the base?

Taking the first upload is simplest, but then every tenant's memory starts as a stranger's, and a deleted secret stays on disk.
A base for each tenant would make most wakes build a module. We keep the first upload private, and publish only the blocks that
a second tenant has too. It costs that second upload 1.4 MB for JavaScript and 5.3 MB for Python.

## Small components

A component with code of its own gains nothing from a split, and its wake would need three reads. So below 4 MiB of code, the first
upload is compiled whole, and only a second with the same skeleton pays for an engine. Small images run on the engines
that copy data. A marker in the skeleton keeps large and small images of the same code apart.

On the busy machine, 2,000 uploads of a 200 KB Rust guest that differed in five bytes each took 1.7 ms of the front process's CPU, request
and commit included, and 450 bytes of the code folder. For the 2.2 MB Go guest, the first two uploads took 3 s each, and further ones 16 ms and 71 KB.

## What we got wrong, and what is left

- `wasm-encoder` 0.254 does not renumber the types of `stream.cancel-*` and `future.cancel-*`. We found that by reading it, and the
  generated components now use all four.
- The fuzzer ran 3.0 million inputs in ten minutes and found nothing.
- Warm calls reach 52 to 58% of a bare host, not 70%. In one profile on four cores, of a service too close to its base to get a module, a call took about 340 µs against 170: the front
  process 55, the guest's code 90 against 50, and the host's own code 110 against 65. Epoch checks and the imported memory are the
  suspects for the guest's part. We did not separate them.
- A Python wake is bound by its size: about 3 ms to read 3.5 MB, and 8 ms to write 7 MB. Writing only the pages that a call touches would
  need a fault handler of our own inside the sandbox's memory, which we did not try.
