# Work that a cell host could not slice

> [A path that was not taken](README.md). None of this is in the product.

A host shares its CPU in slices of at most 2 ms, and refuses a call that has had no turn for 100 ms. Three kinds of work took far longer than a slice, so one tenant could have another's
calls refused. The figures are from `torpor-bench scenario bystander`, as in [the rings' entry](rings.md#figures).

## Bulk memory instructions

Wasmtime checks for an interrupt before a `memory.fill`, `memory.copy` or `memory.init`, and then makes one call of `memset` or `memmove`. Over 120 MiB of fresh pages, that is tens of milliseconds.

| Option | Verdict |
|---|---|
| Switch fibers from the timer's signal | The signal may land inside the allocator or Wasmtime. Not built. |
| Huge pages for large memories | Shorter, but still not bounded, and one such fault can take milliseconds. Not built. |
| Rewrite the instructions before compiling (chosen) | `split/src/bulk.rs` turns each into a call of a function that loops in steps of 256 KiB. One with a small constant length is left alone. |

Beside 16 clients whose guests fill 120 MiB, the bystander had 98% and 91% before, and a p50 of 30 ms. With steps it had 100% and 2.4 ms.

The extra call costs about 4.5 ns: five million copies of up to 31 bytes took 45 ms before, and 69 ms after. For calls of Hono and of Python the difference was within the noise of 10%.

The engine's fingerprint did not change, so that no upgrade has to compile everything again. Native code from before keeps its long steps.

Copies that a function of the host makes for a guest, or that Wasmtime makes between composed components, are still one step each.

## Large wakes

Loads over 2 MiB already ran on other threads. Reading the code showed four ways in which they still held up the host. We changed all four at once, so none has a figure of its own.

- Populating a mapping holds the process's lock on its address space, which every new instance needs. Mappings over 4 MiB are now faulted in instead.
- A split service's image was verified on the host's thread, whatever its size.
- One tenant's four loads could take all four reader threads. There is now one for each load that a host allows.
- Evicted code was freed on the host's thread. Over 8 MiB, another thread does that now.

Before, 9 of 3,600 calls were refused beside split services of 60 MiB, and 49 beside whole ones. After, and with workers, it was 1 and 2 of 4,800. We did not find the cause of those three.
A loader's CPU time is charged to no tenant, and the bystander's p99 is still 15 to 100 ms.

## Freed memory

With all that, a few calls still failed beside the fills. We suspected the host's guess at a new service's cost, and were wrong. They failed only when a flood of large bodies had just
ended. `strace` showed a host giving 538 MiB back to the kernel in 107 ms: mimalloc does that for all that has been free for four seconds, on whichever thread comes by.
A thread of its own now does it, in the front and in each host. Three rounds of both floods and the fills had 7 refusals in 10,800 calls before, and none after.
