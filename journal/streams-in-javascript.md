# Streams of our own in JavaScript

## The problem

The AI SDK could not stream 10,000 tokens within the default 5 s of CPU. A token passes 15 `TransformStream`s.

A first look had timed an empty pipe, guessed that free streams would save a third, and found a flat profile. That was wrong.
`perf` sees only the interpreter's loop, so this time a build of the engine counted instructions for each JavaScript function.
A token took 41,000 instructions and 2,590 calls, and **90% of the instructions were in `web-streams-polyfill`**. The SDK's own parsing and checking had 4,100.

That library follows the standard step by step, with a small function for each step and about nine reactions to promises for each chunk in each pipe. V8 inlines such code. An interpreter pays for every call.

## Options

Times are the guest's CPU in a rig with no network, on a busy machine. Builds took turns within one process.

| Option | A token | |
|---|---|---|
| The library | 0.76 to 0.83 ms | |
| Inline its hot paths by a patch | Not built | Its names are minified, and we patched it already for deep chains |
| Streams in C or Rust | Not built | Each of their values would need marking for the collector, for at most another third |
| **Our own, in TypeScript** | 0.32 ms, 2.6 times faster | 18,000 instructions. |
| **And a pipe's chunk skips the sink's queue if the sink takes it at once** | 1.1 times faster again | Nobody can see that queue while a pipe holds the lock |

What makes them cheaper:

- A stream and its controller are one object, and queues are linked through their items.
- A callback that returns nothing costs one job, and no promise. `ready` and `closed` are made when somebody asks for them.
- A transform needs no pull algorithm: a read just lets the waiting write go on.

A write that waits for its reader still takes a real promise. A plain callback would run in the reader's context of `AsyncLocalStorage`, and Node runs it in the writer's.

They also mend two wrong answers. Cancelling 400 chained tees ran out of stack, and `node:stream`'s `isDisturbed`, `isErrored` and `finished` knew nothing of a web stream.

## How we know that they are right

All 1,171 tests of the Web Platform Tests for streams that need no transfer and no IDL harness ran in the real engine, with the library and with ours. Each passes 1,169.
One failure in both is the rig's, which drops a file's strict mode. The other of ours is that `ReadableStream.from` takes a string, as Node does.

The first version failed four more, and hung in one. A pipe waited only for its own writes, and not for one that an earlier writer had left.
Two were about jobs. At a stream's start and end, the standard's two extra jobs for a returned promise decide which of two errors counts.

## What gained nothing in the engine

With the streams mended, the interpreter's loop still has 65% of the samples. Each trial is against the same engine without it, for the AI SDK and the first routes of four apps.

| Trial | Times faster, by run | |
|---|---|---|
| Take the next instruction with no dispatch: a variable and its fields with no count of references, `&&`, `\|\|`, cases of a `switch`, comparisons with a name, runs of `let` | 1.02, 0.98 | The loop grew from 108 to 141 KB, and Cranelift then kept even the memory's base on the stack |
| On top of that: a hash of names with no seed, short ways for `object[name]`, literals and `instanceof` | 1.00, 0.99 | |
| No resolving functions for the promises of `then`, `await` and async functions | 1.00 | Those functions had 5% of the samples |

None was kept. They agree with [the earlier trials](faster-javascript.md#what-gained-nothing): in this loop, fewer instructions of JavaScript pay, and cheaper ones do not.
