# Running a component's core module directly

The glue that this describes has since made way for [a WASI of our own](lean-wasi.md).

## The problem

A warm call to `examples/hello` took nearly as much CPU in its cell host as in the whole front, and the profile was flat. Summed by cause,
though, about half of the host's time was the component around the guest. For each instance Wasmtime looks up two addresses for every import's
trampoline, and instantiates the two small modules with which toolchains tie imports to the guest's memory. Each host call then
passes through its handle tables. None of the set-up can be kept between instances.

## Options

| Option | Verdict |
|---|---|
| Keep an instance, and reset it | Not built. A component does not show its globals and handles, so nothing could prove the reset complete. |
| Make the next instance ahead | Not built. It moves the work and saves none. |
| Rewrite the component to need a smaller shim | Not built. It would keep the trampolines, which cost most. |
| Peel the module out, and write WASI ourselves | Not built. It would save perhaps a tenth more, with a second WASI to keep equal to the first. |
| Peel the module out, and pass its values to Wasmtime's WASI (chosen) | Below |

The compiler asks Wasmtime's own translator what each import leads to, and checks that the two small modules do nothing but forward. It also
compiles the component with its instructions removed, so that Wasmtime still checks the imports' types. Any doubt means the general way.

| Runs directly | Takes the general way |
|---|---|
| One core module, as Rust's `wasm32-wasip2` gives, that imports only `wasi:http`, `io`, `cli`, `clocks` and `random` 0.2 | [Much of 0.3](#wasi-03); key-value, config, files or sockets; adapters; composed components; [shared engines](shared-interpreters.md) |

A shared engine's skeleton has an empty memory, so running it directly would shrink and grow a slot in each call. We guessed that those two
`mprotect` calls would eat most of the gain, and did not build it.

## What it gave

In profiles on four cores, the hosts' share of a call to `examples/hello` fell from 48% to 35%. Thousands of calls a second on an idle
32-core AMD EPYC virtual machine, with every run shown:

| Guest | 1 core | 8 cores | 16 cores |
|---|---|---|---|
| `examples/hello`, before | 10.0 | 78, 70, 78 | 109, 130 |
| Directly | 15.7 | 85, 88 | 125, 151 |
| axum, before | 5.9 | 53, 37, 43 | 86, 76 |
| Directly | 8.2 | 68, 72 | 110, 117 |
| The 0.3 guest, which did not change, before | 4.3 | 44, 38, 48 | 68, 82 |
| After | 5.6 | 47, 53 | 70, 74 |

The last two rows show the noise. "Before" is 0.2.0, so other changes are in the difference too.

## What it costs

- About 1,200 lines. Two calls are `unsafe`, and the rest reaches the guest's memory through checked slices.
- A compile takes 4% to 20% more CPU. The stored code is 4% smaller, where we had hoped for much more.
- `guests/tour` calls every import, and a test compares its answers with those of the whole component.

## What we got wrong

We let a handle be its resource's place in WASI's own table, and thought that the table made every other check needless. Twice it did not.
`subscribe` deletes a resource that it is told it owns, which the comparison found. It also does not look at the resource's type, so a
guest could abort its host with the wrong handle, which a review found. A handle's type is now checked as it is passed.

## Freed blocks

After that, the largest symbol outside the kernel was mimalloc's allocation, at 6.5%, and nearly all of it was one load that missed the
cache. Call threads and hosts now take back the small blocks that they freed last (`cell/src/spares.rs`). `examples/hello` in five alternating runs, on
cores of a machine that was busy with builds, in thousands a second:

| | 1 core | 6 cores |
|---|---|---|
| mimalloc alone | 21, 33, 31, 31, 28 | 143, 137, 140, 186, 163 |
| With spares (chosen) | 28, 38, 34, 37, 37 | 166, 149, 186, 176, 164 |

An [earlier attempt](sparse-calls.md#what-we-tried) gained 2%. It was only in the hosts, and was judged by calls that sleep.

## WASI 0.3

A call to `examples/hello-p3` took 37 µs where `examples/hello` took 21 to 25, and was barely ahead of `wasmtime serve`. The profile was flat again, and little of it
was ours. To the component's set-up come Wasmtime's tasks, a change of stack for each step, and channels between each stream and the host.

| Option | Verdict |
|---|---|
| Whole-program optimisation in one unit | About 6% less CPU for `examples/hello` in five alternating runs, for over five minutes of linking on one core. Left out. |
| Store only the module, as for 0.2 | Not built. 0.3.0 could not link it, in a mixed cluster or after going back. |
| Keep the component, export its module, and take that from a spare instance at each load | Built first. A wake in a storm cost 470 to 560 µs, against 430 to 470. |
| The same, but take the module from the second call's instance (chosen) | A wake does what it did before. The third call is the first to run directly. |

Both bodies are buffered, so the host never has to wait for anything on the guest's behalf. Streams, futures and sets are then one small table
(`guest/direct/p3/pipes.rs`), which the host looks at after each of the guest's calls. Fields and the request are still Wasmtime's.

| Runs directly | Takes the general way |
|---|---|
| Rust guests that read their request and answer it, also through `wasip3`'s `http-compat`, with any of the 0.2 imports above | Those that send requests, sleep or print through 0.3, or that block on a set |

One host's CPU for a call in µs, by the `hop` example, in five alternating runs on a machine that was busy with builds. The general way was forced by one more export.

| | General | Directly |
|---|---|---|
| Warm | 23, 24, 23, 25, 25 | 12, 11, 12, 13, 15 |
| 1,500 services in turn | 93, 97, 95, 87, 89 | 50, 45, 55, 46, 69 |
| A wake in a storm | 443, 463, 401, 439, 466 | 467, 441, 418, 503, 562 |

A wake runs the same code both ways. We take the last row for noise, though it leans one way.

Thousands of calls a second through a node, in three runs on an otherwise idle virtual machine whose host was busy. The peer's figures are in [The record of that build](earlier-figures.md#warm-calls).

| | 1 core | 8 cores | 16 cores |
|---|---|---|---|
| Before | 5.8, 4.3, 4.6 | 39, 39, 33 | 79, 29, 62 |
| Directly | 14.0, 16.6, 11.1 | 73, 58, 73 | 114, 140, 87 |

It costs about 1,000 lines, none `unsafe`, and a second implementation of streams. `guests/tour-p3` holds that to Wasmtime's, with each import and 21 misuses.
One difference concerns broken guests: a bad buffer traps when it is offered, where Wasmtime waits until it is used.

We then compared 3,200 random orders of reads, writes, drops and waits, and found two more. A request's body that was passed on was not held to its declared
length. And under Wasmtime, a guest that read part of a body and passed the stream on lost the rest. [Both ways now agree](responses.md) on these, and on
a trap just after the response.

## What is left

The target is now lost [between cores](call-path.md#why-a-call-costs-more-on-many-cores), and not in the guest. In the front, three tenths of
all CPU are the kernel's TCP, which the peer pays too.
