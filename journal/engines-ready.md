# Engines that are ready, and compiled once

Figures are from the runs of [the memory that a wake uses](wake-memory.md).

## Before the first call

A host loaded an engine and its base for the first call that needed them. For Python that call took 143, 146 and 120 ms.

| Option | Verdict |
|---|---|
| The node tells its hosts | Not built. It would need a list of engines that outlasts restarts of either. |
| Large engines have one shape in the packs' index, and hosts look it up each second (chosen) | The index already bounds a shape to eight records, and collection removes them. A call in the first second after an upload can still wait. |

That call now takes 49, 46 and 44 ms. It still makes the base's first spare file. The price is that every host with room holds these engines for an hour, called or not.

## One compile

Nodes that got an engine's first uploads together each compiled it. Now each asks one member, chosen by the engine's name, who was first, and waits
for that node. A claim in the root's log would be exact, but nothing depends on this being right. A test with three nodes counts one compile.

Equal uploads of one tenant share a compile. Those of two tenants do not, or one would wait in the other's place in the queue.

## Python's table

CPython is a library that imports its table, and Wasmtime fills an imported table for each instance: 4,955 elements. The compiler now turns that segment
into a function that fills one element, and checks before each indirect call.

In one profile of warm calls each, `func_loc` and `get_func_ref` fell from 18% of the host's samples to 11%. The first was of a development build.
The rest was for the 2,400 imports between its 14 modules.

## One module

So the compiler now links an engine's modules into one (`split/src/fuse/`). Calls between them become direct, also through the toolchains' stubs and shims.
Globals that nothing sets become constants, and the table becomes branches. That module then [runs directly](direct-modules.md), as do those of componentize-js.

In profiles of warm Python calls, Torpor's and Wasmtime's own code fell from 35% of the samples to 19%, and the guest's rose from 43% to 49%.
In three alternating runs on a busy machine, a call took 1.2, 1.6 and 1.3 ms of CPU, against 2.1, 1.8 and 2.7.
An engine with a 0.3 handler is not linked so, and keeps the lazy table.

The first attempt left Python as it was, with no error: CPython's globals start as sums, and we took only constants. A test now asserts which engines run directly.
