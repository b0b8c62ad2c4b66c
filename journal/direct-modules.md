# Running a component's core module directly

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
| One core module, as Rust's `wasm32-wasip2` gives, that imports only `wasi:http`, `io`, `cli`, `clocks` and `random` 0.2 | 0.3; key-value, config, files or sockets; adapters; composed components; [shared engines](shared-interpreters.md) |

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

## What is left

A call to the small guest takes 62 µs on one core, 87 on eight and about 100 on sixteen. So the target is now lost between cores, and not in the
guest. We suspect wakeups and the core's state, which moves to whichever thread takes the turn, but our only profile at sixteen was on a busy machine, and flat. In the front, three tenths of
all CPU are the kernel's TCP, which the peer pays too.
