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

Two more steps gave 1.07 times: one flag in place of three for whether a stream may pull, and no promise of the transform's own around an async one. A token then takes 14,500 instructions.

What makes them cheaper:

- A stream and its controller are one object, and queues are linked through their items.
- A callback that returns nothing costs one job, and no promise. `ready` and `closed` are made when somebody asks for them.
- A transform needs no pull algorithm: a read just lets the waiting write go on.

A write that waits for its reader still takes a real promise. A plain callback would run in the reader's context of `AsyncLocalStorage`, and Node runs it in the writer's.

They also mend two wrong answers. Cancelling 400 chained tees ran out of stack, and `node:stream`'s `isDisturbed`, `isErrored` and `finished` knew nothing of a web stream.

## In a real node

A mock sends a token each millisecond. With the library, 4,000 tokens had not fitted the default 5 s on a busy machine.

| 10,000 tokens | CPU that the call is billed, in s |
|---|---|
| Our streams, before the last two steps | 3.14, 2.85, 2.78 |
| With those, and with the trial below | 3.01, 2.64, 2.60 |

Tokens that come in one burst take half as much. While other work kept the machine at its busiest, the same code took up to 2.5 times the CPU, and the stream was cut after 6,100 to 9,000 tokens.

**Gathering gained nothing.** We blamed the gap between a burst and a paced stream on cold caches after each wake. So once an answer had come in 32 quick, small pieces, its reader let 8 ms pass between reads.
The table's whole gain is that of the two steps, so it was not kept. The cost seems to be for each piece, and not for each wake.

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

Later, `-fno-unroll-loops` gave 1.02, `-O2` with less hoisting 0.96, and the plain hash alone 1.00. The machine was so busy that a gain of a few percent would not show.

None was kept. They agree with [the earlier trials](faster-javascript.md#what-gained-nothing): in this loop, fewer instructions of JavaScript pay, and cheaper ones do not.
